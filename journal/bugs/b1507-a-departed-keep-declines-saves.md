# B1507: a keep on a departed disk declined saves until it ended

**Found by** an independent test of the core (model-run).

**How it showed.** A lender kept a prompt on its own disk, and left for good. While pins filled the nodes' bound, every save of that prompt was `DECLINED`.

**Cause.** A put that can't take over a hidden block's keep is declined, however long the disk has been gone.

**Fix.** It is saved without the keep once the disks have departed and been dormant for five minutes. A lent disk departs as soon as its lease ends, so without that wait a worker's slow restart could end a keep.
Letting the keep pass the bound was weighed too, but a tenant could then take the others' room by way of lent disks.

**Test.** `a_keep_whose_disk_has_departed_holds_up_a_save_only_for_a_reboot`.

**Cost.** Such saves are still declined for five minutes.

## Why the five minutes stay

A lender that has left for good and one that restarts look alike until it returns. A save ends the hidden value, since the two may differ. So while the nodes' bound is full, the save has three choices:

| Choice | What it breaks |
|---|---|
| Save it without the keep | If the lender was only restarting, a confirmed keep can be evicted |
| Keep it past the bound | While a bound is passed, no tenant's keep is granted or extended. One worker's exit would so let the others' keeps run out, for up to 7 days |
| **Decline it** | The prompt misses for five minutes |

The first two were weighed by reading, and not built. `tests/known_bugs/core/departed_keep_declines_saves.py` shows the third.

An independent test (model-run) refuted this in part. If the same tenant's plain pins fill the limit, those could end, as they do for a drain. That was weighed again by reading, and not built. It would end a pin that was confirmed, for good, to spare a miss that lasts five minutes.
The search that ends pins also acts only on a bound that is passed already, so the save would first have to pass it, and hold up other tenants' keeps.
