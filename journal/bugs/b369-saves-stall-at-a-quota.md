# B369: saves of mixed sizes stalled each other at a quota

**Found by** an independent test of the core (model-run).

**How it showed.** With no fault, 20 workers saved prompts of 30 to 500 KB blocks at a quota of 16 MiB. In 12 s, 453 blocks were saved and 147 timed out. With 0.3.0, 6,505 were saved and none timed out.

**Cause.** Once saves under way held the whole quota, one of their chains had to be cut. That was done only if no other put was under way, and puts that merely waited counted as such.
Since [B351](b351-middling-put-starves-at-a-quota.md) the largest always had a claim, so every put waited for another until its deadline.

**Fix.** Only granted puts, and evictions that have yet to commit, put the cut off.

**Test.** `saves_of_mixed_sizes_that_together_pass_a_quota_all_finish` failed without the fix. The first script then had no timeout in three runs of three, with 3,191 to 6,439 blocks saved (debug build, busy machine).
With 60 workers at 64 MiB, one block of 7,606 timed out in the most starved of three runs, against 20 of 5,803 beside it without the fix.

**Cost.** Such chains are cut sooner.
