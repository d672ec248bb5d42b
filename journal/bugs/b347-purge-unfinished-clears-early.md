# B347: `purge_unfinished` cleared before the disk had erased

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A node that had missed a purge was started, and stopped as soon as `status` had no problem. Its file held all 60 purged objects.

**Cause.** A disk that could erase was listed only a lease after the purge, its mount or a failover.

**Fix.** It is listed until it has erased.

**Test.** `a_disk_is_named_until_it_has_erased_also_just_after_its_return_or_a_failover`.

**Cost.** `status` has that problem during every purge. In a cluster that has ever purged, it also lists a new disk until that has erased its free space.
