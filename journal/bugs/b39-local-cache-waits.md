# B39: loads ran out their deadline in the local cache

**Found by** independent tests of the clients and of field conditions (model-run).

**How it showed.** A 40 MB get waited for room behind small ones, and a load waited for a neighbour's slow writes, each until its deadline. A second prefetch evicted
its own head. A cache stayed at 1 MiB after its file system had been full for a moment.

**Cause.** Nothing bounded either wait. A prefetch counted the pages of its own blocks, and those of other prefetches, as free. The cache grew back only when there
was more room than at its shrinking, which could come after the room was back, and only through the sharer that had shrunk it.

**Fix.** A load goes to the cluster unless the pace of the last quarter of its timeout would leave a quarter to spare. A prefetch counts its own blocks, and evicts
only what was on probation before it began. The folder holds its size, and any sharer grows it back when there is an eighth more room than it has.

**Tests.** `a_load_does_not_wait_out_its_deadline_for_a_neighbours_fetch`, `a_load_waits_only_while_that_would_end_in_time`, `test_a_prefetch_that_is_repeated_keeps_its_head`,
`prefetches_that_take_turns_evict_what_is_older_and_neither_head` and `any_sharer_gives_the_size_back_that_was_last_asked_for`.

**Cost.** Workers that wait for a slow fetch may now fetch too. The starved get still waits a quarter of its timeout: 1.3 s of 5.

**What failed.** The first test held a neighbour's connection back, and passed without the fix. Its replacement holds the claims itself.
