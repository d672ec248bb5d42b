# B132: two clusters met with no alarm if each had been recovered

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** One master was recovered and later cut off. Another was recovered with `--nodes-lost`. After healing, one side's key gave the other's value, and nothing said so.

**Cause.** A rival was known by its leap of terms, and both sides had leapt once.

**Fix.** A master that has no vote in a recovered history, and is in another term with more recoveries, counts as forced since. With as many recoveries, the leader of the lower term reports a rival if both are serving.

**Tests.** `two_clusters_are_noticed_though_each_has_been_forced`.

**Cost.** None measured.

**What is left.** By reading, with as many recoveries on each side and one side stopped before they meet, the masters raise no `history_lost`. Only the disks' marks or `master_diverged` can show it.
