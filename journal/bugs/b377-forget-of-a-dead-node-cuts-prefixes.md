# B377: forgetting a dead node cuts prefixes short at the standbys

**Found by** an independent test of the fix for [B373](b373-forget-cuts-every-prefix.md) (model-run). It is open, and older than that fix.

**How it shows.** Each sync of the logs took 150 ms. While a dead node was forgotten, `load_prefix` gave at most 1 of 50 blocks, though each had a live copy. With fast logs none of 1,614 loads was short.

**Cause,** by reading. Until the entry commits, a standby says "later" for every key with a copy on that disk, though the hit names only other copies (`catalog/unapplied.rs`). A prefix waits for only 50 ms.

**Not tried.** Treating the forgotten copy like a surplus one that is dropped, which leaves a hit if another copy stays.

**Script.** `tests/known_bugs/cluster/forget_dead_node_cuts_prefixes.py`.
