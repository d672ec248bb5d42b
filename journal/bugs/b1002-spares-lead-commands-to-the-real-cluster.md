# B1002: commands that named only spare masters changed the real cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After `recover` on the spares, a `purge` emptied the real tenant.

**Cause.** During the order, the spares announced themselves as members beside the real masters, so a command learned of those and followed their primary.

**Fix.** A master announces only the masters that it may dial, by [B1001](b1001-trial-of-a-backup-destroys-the-cluster.md)'s rule.

**Test.** `a_running_cluster_notices_no_trial_with_copies_of_its_disks`.
