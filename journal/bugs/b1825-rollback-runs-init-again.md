# B1825: `helm rollback` to the install made a second cluster

**Found by** a review of the chart (model-run), and shown on a real API server. It was never released.

**How it showed.** The masters had started on empty folders, and no node answered. A rollback to revision 1 then made a cluster of the same name, which is the start of [B1003](b1003-a-boot-without-the-volumes.md).

**Cause.** The first upgrade deleted the Job that runs `kvkeep init`, and the rollback made it again.

**Fix.** Upgrades keep the finished Job, with no right to start a pod, so a rollback finds it done.

**Test.** `test_a_rollback_to_the_install_makes_no_second_cluster`, which failed before the fix.

**Cost, and what is left.** The Job stays until the uninstall. If it is deleted by hand, or never finished, a rollback to revision 1 still runs it. That is [a second `init`](b2009-a-second-init.md).
