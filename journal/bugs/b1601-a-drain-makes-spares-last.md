# B1601: a drain turned spares into copies that never left

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** After a drain, 58 of 58 spares stayed, and puts evicted live objects.

**Cause.** The fix of B1111 moved any copy that added a rack, and the new copy was no spare.

**Fix.** A draining spare is dropped.

**Test.** `a_drain_drops_a_spare_in_a_second_rack`.

**Cost.** None.
