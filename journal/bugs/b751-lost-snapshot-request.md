# B751: a snapshot that was asked for during another was never taken

**Found by** `slow_http_connections_leave_a_full_master_files_for_its_log`, which hung in 8 of 200 runs on a busy machine.

**Cause.** The request was cleared when a snapshot ended. A `SIGUSR1` that came while one was written, or just after its file appeared, was cleared with it.

**Fix.** It is cleared when a snapshot begins, and a failed one asks again.

**Test.** `a_snapshot_that_is_asked_for_during_another_follows_it`, which failed first.
