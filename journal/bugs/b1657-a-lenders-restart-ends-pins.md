# B1657: a lender's restart ended pins

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A lender had one copy of each of 280 pins, and was away for 15 s. When it returned, its disk was emptied and 121 pins ended.

**Cause.** The stand-ins on the nodes were kept in place of its copies, and then passed the nodes' limit.

**Fix.** A pinned object of several copies keeps its lent one, and the surplus goes from the nodes.

**Test.** `a_lender_that_returns_takes_back_its_copies_of_pins_and_none_ends`.

**Cost.** None.

## Drained keeps ended another tenant's pins

**How it showed.** In a story, a lent disk's keeps were drained past the nodes' limit. A node then joined and was forgotten, and all 100 of another tenant's pinned objects were lost to a flood.

**Cause.** The primary remembered who had caused an excess only until the limit next had room. After that, the excess fell on whoever had pins that could be ended.

**A fix that was undone.** All other tenants' keeps were taken off the excess for which a tenant's pins end. That spared the pins, but caused [B1940 and B1941](b1940-pins-hold-up-keeps-and-drains.md), which need no lender.

**How it showed on real processes.** The keeps filled three quarters of the nodes, and ended 87% of the other tenant's pins. The drain waited only once that bound was passed, and then pins ended to make room for more.

**Fix.** A keep that lies only on lent disks comes to the nodes only if it fits under that bound, beside the pins and all that is being written. Otherwise the drain waits, and `status` says why. That needs no memory of where a keep came from.

The first story stays as it is. Once a node has joined and the limit has room for all, those keeps are like any that were saved to the nodes. If that limit then shrinks, pins must end for them, or B1940 returns.

**Test.** `keeps_are_drained_off_a_lent_disk_only_as_far_as_they_fit_beside_another_tenants_pins`, which includes a new primary.

**Cost.** Such a drain waits sooner, by as much as other tenants have pinned.

**A review** (model-written, by reading) could not refute the argument about the first story. A keep can't be ended, so a shrunk limit must either end pins or hold up further keeps.
