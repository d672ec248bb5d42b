# B1655: a dead node's hot objects lost their last readable copies

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A node died, and its 20 kept objects went on hitting from their spares. Another tenant's puts within the lease dropped all 20.

**Cause.** The fix of B1600 asked whether the original could be read only if that was lent.

**Fix.** No readable copy is dropped as surplus for one whose disk is silent.

**Test.** `a_spare_is_not_dropped_for_a_node_that_has_just_stopped`. The simulator now judges each such drop by the disks that its primary called silent, and lets a node's last copy go only if the log calls it a spare.
`dropping_a_spare_for_a_copy_on_a_silent_node_or_lender_is_caught` shows that it catches this and B1600.

**Cost.** While a disk is silent, puts evict other objects in place of its spares.

**What failed.** Random faults caught the broken guard at 1 seed of 300, so it has a scene of its own.
