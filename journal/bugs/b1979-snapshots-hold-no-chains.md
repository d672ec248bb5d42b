# B1979: after a start from a snapshot, eviction cuts prompts in the middle

**Found by** an independent test of the core (model-run).

**How it showed.** After a rolling restart of the masters, 4 and 2 of 41 saves lost blocks that they built on. None of those prompts had been loaded since.

**Cause.** A snapshot holds each block's rank, but not its links. A load links its chain again, and a save names only its parent.

**Fix.** From level 3 on, a snapshot holds each record's parent: see [one tree](../one-tree.md). The script then lost nothing in 27 saves.

**What is left.** A record from a snapshot of 0.5.0 learns its parent only at its prompt's next load.

**What failed.** `match_prefix` was made to link a chain as a load does, by counting as a use. The script then lost nothing in 26 saves, where it had lost blocks in 2 of 41, and all stories passed.
But that only fits the script, which asks before each save. A worker that just saves would gain nothing, and a mere look at a prompt would protect it and renew its pins. It stayed out.

**Tests.** `prompts_are_evicted_from_their_tails_after_a_start_from_a_snapshot` and `prompts_from_a_snapshot_with_no_parents_need_only_one_load`.
