# B1018: a trial with copies of the disks stopped the real cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The real masters stood down for a recovery on the spares.

**Cause.** They stayed in the recovered membership as learners, so the spares dialled them.

**Fix.** [B1001](b1001-trial-of-a-backup-destroys-the-cluster.md)'s rule. A recovery on restored or moved folders also drops the members that are neither listed nor heard. While its winner leads, it does not count as reaching every master, so emptying the cache needs the same disks as before.

**Test.** `spare_masters_on_copied_folders_send_nothing_to_the_originals`, and `nor_does_a_paused_one`.

**Cost, and what is left.** After a move, `masters remove` of an old address is refused, since it has gone already. After a failover, a dropped master counts as one that an operator removed.
