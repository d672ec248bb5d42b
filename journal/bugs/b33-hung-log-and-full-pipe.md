# B33, on masters and in logging: a hung standby counted as healthy, and a full pipe stopped the cluster

**Found by** independent tests (model-run) of the masters and of other stores' reported faults.

**How it showed.** A standby whose file system was frozen raised no problem, and a routine restart of the other then stopped all writes. With nobody reading the servers' logs, no restart or failover finished.

**Cause.** Replies to heartbeats wait for no sync, and all liveness went by them. Log lines were written on the calling thread, some under locks that heartbeats need.

**Fix.** Each master says when a write to its log has stood still for 5 s. It is then listed, not ready, and demoted after 30 s. Log lines go through a bounded queue that drops. A forked child makes
its own queue, which also mends its hang on the inherited lock of standard error.

**Tests.** `a_standby_with_a_stuck_disk_is_reported_and_demoted_and_the_other_can_then_restart` and `servers_whose_logs_are_not_read_go_on`.

**Cost.** One thread. A killed process loses the lines that were still queued, and one whose log is not read takes 3 s longer to exit.

**Considered.** `tracing-appender` has such a queue, but its thread does not survive a fork, and engines fork.
