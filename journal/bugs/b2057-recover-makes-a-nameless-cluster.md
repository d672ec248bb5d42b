# B2057: `recover` on empty masters with no name makes a second cluster

**Found by** an independent test of the fixes to `recover` (model-run).

**How it shows.** The masters boot without their volumes, and wait since they see used disks. `recover --accept-loss` exits 0, but no node or running worker joins what it made.
`init --succeeds` is then refused. With the volumes back, the key hit. No wrong value was seen.

**Cause.** In `consensus/src/replica/founding.rs`, a recovery's order lifts the wait of masters that have no name.

**A likely fix.** Refuse `recover` there, as named masters do. It was found too late to be tried.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): only `init` makes a cluster. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `empty_masters_beside_used_disks_take_no_order_but_a_succession`. Its script and control pass. The script has been deleted.
