# B1507: a keep on a departed disk declined saves until it ended

**Found by** an independent test of the core (model-run).

**How it showed.** A lender kept a prompt on its own disk, and left for good. While pins filled the nodes' bound, every save of that prompt was `DECLINED`.

**Cause.** A put that can't take over a hidden block's keep is declined, however long the disk has been gone.

**Fix.** It is saved without the keep once the disks have departed and been dormant for five minutes. A lent disk departs as soon as its lease ends, so without that wait a worker's slow restart could end a keep.
Letting the keep pass the bound was weighed too, but a tenant could then take the others' room by way of lent disks.

**Test.** `a_keep_whose_disk_has_departed_holds_up_a_save_only_for_a_reboot`.

**Cost.** Such saves are still declined for five minutes.
