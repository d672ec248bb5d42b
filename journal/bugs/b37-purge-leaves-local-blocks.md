# B37: a purge left blocks in a local cache

**Found by** an independent test of the clients (model-run), and by a review of the code.

**How it showed.** With `read_prefix` under way, 29 to 165 of the tenant's blocks stayed in the folder after a purge.

**Cause.** Each `read_prefix` counted as a new call, though its locations were from before the purge. By reading, a cluster made anew could also repeat a purge's
number, which was then skipped, and the erasure was never synced.

**Fix.** A prefix keeps the time of its lookup. A purge's note names the cluster, and is written after the erasure is durable.

**Tests.** `a_prefix_that_was_located_before_a_purge_leaves_no_local_copy` and `a_purge_is_done_once_and_another_clusters_of_the_same_number_too`. No test cuts the power.

**Cost.** The old notes are not believed, so the folder of a tenant that was ever purged is emptied once more after the upgrade. That also removes what this bug left.
