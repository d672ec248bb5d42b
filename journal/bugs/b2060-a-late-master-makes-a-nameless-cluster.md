# B2060: a master that boots late makes a second cluster with no name

**Found by** an independent test of the fix for B2037 (model-run).

**How it shows.** Two empty masters have seen used disks, and wait. The nodes pause, the third master boots, and the two vote for it. That is the start of [B1758](b1758-a-boot-without-volumes-or-a-name.md). No wrong value was seen.

**Cause.** Having seen a used disk keeps a master from standing, but not from voting for an empty log.

**A likely fix.** `backs_an_empty_log` could refuse that vote without an order. It was found too late to be tried.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): only `init` makes a cluster. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `an_empty_master_that_starts_late_and_sees_no_disk_makes_no_cluster`. Its script and control pass. The script has been deleted.
