# B111: a backup from before the upgrade could bring a removed value back

**Found by** reading, in an independent test of the fixes of the witnesses (model-run), and then shown on real processes.

**How it showed.** A cluster of 0.3.0 was upgraded with one node down, and a value on that node was removed. The masters' backup from before the
upgrade was then restored while only that node was up. After a lease the value was a hit.

**Cause.** An older log names no witnesses, so its roll call ended on silence. Restoring it can't be told from the upgrade itself.

**Fix.** A doubt gives such a log its own disks as witnesses, by a rule that depends on the log alone, so the upgrade and the restore name the same ones.
Each simple choice has a fault: the disks in service leave out nodes that were stopped before the masters, and among all known disks the departed may make up half.
So half of all must witness, less those that were drained or replaced in place. The roll call needs a majority of those in service if they span three
hosts, and otherwise of all. With no node, a tenant's lenders in service sit, or else those that left last.

**Tests.** `a_backup_from_before_the_upgrade_brings_no_removed_value_back` on the stored cluster of 0.3.0, and `a_log_that_names_no_witnesses_calls_its_own_disks`.

**Cost.** An upgrade that one node of two misses hides everything, as any restart does. If over half of the known disks have departed, puts and removes stop until they
are forgotten. With fewer than three hosts in service, that `forget` drops the earlier objects unless it is run before the upgrade, or with `--masters-are-current`.

**What no rule can cover.** A backup most of whose disks have been down ever since, while an earlier release went on without them. That release left no
trace of its removals on those disks, and they are all that the backup can ask for.
