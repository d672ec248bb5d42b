# B1114: a chain was declined in an empty cache

**Found by** an independent test of earlier testers' leads (model-run).

**How it showed.** After 300 small blocks and a large one, the next small block was `DECLINED` with the disks 6% full.

**Cause.** The walk stopped at a branch or a missing link, and the one block that it found stood for all.

**Fix.** It goes on past branches. Blocks that it can't find are priced like the found ones or the new ones, whichever are smaller.

**Test.** `one_large_block_does_not_stand_for_the_small_ones_before_it`.

**Cost.** While links are missing, a chain of large blocks and then small ones may be cut late.
