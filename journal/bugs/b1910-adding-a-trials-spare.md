# B1910: adding a trial's spare as a master cost the real cluster its cache

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After `masters add` of a spare that still ran a backup's trial, the real masters stood down, and nodes and clients followed the spare.

**Cause.** The command checked only the newcomer's name, id and level. A member's later recovery is obeyed.

**Fix.** It refuses a newcomer that lists none of the members, if that is serving or has a later recovery.

**Test.** Each trial in `cli/tests/operations/backups.rs` now ends by trying to add its spares.

**Later.** A newcomer that did not answer still passed, which was [B1995](b1995-adding-a-spare-that-is-down.md). The command of 0.4.0 has neither check.
