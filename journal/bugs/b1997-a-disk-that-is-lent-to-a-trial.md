# B1997: a disk that is lent to a backup's trial stops its tenant on the real cluster

**Found by** an independent test of the operator's tools (model-run).

**How it shows.** A worker lends its usual disk to a trial, and then returns. Its whole tenant misses, kept objects too, and can't put until it is purged.

**Cause.** The trial has the real cluster's id and secret. So the disk stores a genuine mark that the real log lacks, which is just what lost history looks like.

**Tried and undone.** A log goes back in time only at an election. So if a lent disk has shown this primary a mark that its log has, a later unknown mark comes from masters that run beside it.
The primary remembered such disks. It still refused one that returned with an unknown mark, but logged no alarm for its tenant.
The script passed, with 60 hits of 60, and so did the masters' 75 stories with "lend" or "lent" in their names. It stayed out for these reasons:

- The next primary has no such memory. After one `handover` all 60 missed again. Logging the fact would change a stored format.
- It trades a loss for a wrong answer. With the 60 keys removed on the restored side, the first side served them all, where today they miss. That is right if the restored side is a trial.
  It is wrong if it is a real restore whose old masters were not stopped, and those masters hear the same in both cases.

**A likely fix.** So the trial must say that it is one, as [B1715](b1715-diskless-trial-stops-workers.md) also needs, and lenders would refuse it.
That is a new flag in the steps of `docs/backup.md`, and a new field in the masters' folders. It was not tried, and that page warns of the bug.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there are no trials. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_spare_cluster_disturbs_no_lender_that_visits_it_and_no_worker_that_lists_it`. Its script stops at the refused `restore`, and has been deleted.
