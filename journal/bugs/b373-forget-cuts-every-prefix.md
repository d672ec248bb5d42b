# B373: forgetting an empty disk cut every prefix short at the standbys

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Each sync of the logs took 150 ms. While a drained and stopped disk was forgotten, `load_prefix` gave none of 50 blocks that lay on other disks, with a timeout of 10 s.

**Cause.** As in [B316](b316-drain-cuts-prefixes-at-a-standby.md), a standby said "later" for a key that an uncommitted entry might change. It took a `Forget` to bear on every key.

**Fix.** Like a mount, it bears only on the keys with a copy on that disk (`catalog/unapplied.rs`). It cost nothing.

**Test.** `forgetting_an_empty_disk_beside_slow_logs_cuts_no_prefix_short_at_a_standby`, which failed without the fix.
