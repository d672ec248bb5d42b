# B1301: a ring of reservations hung the primary

**Found by** a review of the code, and by independent tests of runs and of stress (all model-run).

**How it showed.** A key came twice in one save, its disk was mounted again, and another save followed that key. The primary then spun for ever.
A tenant that lends a disk could stop each master in turn.

**Cause.** The walk along a chain was bounded by what it gave. A reservation whose disk has been mounted again gave nothing, so a ring of them never ended.

**Fix.** Each step of the walk gives one ancestor or ends it, and the walk has its own bound. The keys that a pinning save only names now count toward its share of a turn.

**Test.** `a_save_may_follow_a_ring_of_reservations_whose_disk_has_been_mounted_again`. The fuzzer now saves rings and repeats, with remounts between them.

**Cost.** None.
