# B1411: `status` blamed expiry on small disks

**Found by** an independent test as a new user (model-run).

**How it showed.** The heads of conversations expired in a nearly empty cache. `status` put 80% of the misses down to eviction, and said that twice the disks would avoid them.

**Cause.** Every stored block behind a gap counted as evicted.

**Fix.** Such a block takes the cause of the last sampled block that its tenant missed, of those whose fate is known. In a small cache that is the gap itself. A large cache's sample seldom holds the gap, so there it is an estimate, like the other shares.

**Test.** `blocks_behind_a_gap_miss_for_the_gaps_cause`, which failed before the fix.

**Cost, and what is left.** It takes one entry for each tenant.
