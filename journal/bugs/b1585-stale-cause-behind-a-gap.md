# B1585: after B1411's fix, blocks behind a head that was never saved took an old cause

**Found by** an independent test of that fix (model-run).

**How it showed.** 800 of 1,000 misses counted as evicted in an empty cache.

**Cause.** Only a gap whose fate was known was remembered.

**Fix.** While every key is in the sample, a block that was never saved counts as a gap too.

**Test.** `blocks_behind_a_gap_miss_for_the_gaps_cause`.

**Cost, and what is left.** In a cache of over 8,192 blocks, such misses still take the cause of the last known gap.
