# B377: forgetting a dead node cuts prefixes short at the standbys

**Found by** an independent test of the fix for [B373](b373-forget-cuts-every-prefix.md) (model-run). It is older than that fix.

**How it shows.** Each sync of the logs took 150 ms. While a dead node was forgotten, `load_prefix` gave at most 1 of 50 blocks, though each had a live copy. With fast logs none of 1,614 loads was short.

**Cause,** by reading. Until the entry commits, a standby says "later" for every key with a copy on that disk, though the hit names only other copies (`catalog/unapplied.rs`). A prefix waits for only 50 ms.

**Fix.** A standby treats the copies of a disk that is being forgotten, and the drops that follow, like surplus ones. A hit stands if it names a copy that stays.

**Test.** `a_forget_that_waits_for_the_logs_cuts_no_prefix_whose_blocks_have_other_copies`, `a_disk_that_is_being_forgotten_leaves_a_hit_that_names_another`.
