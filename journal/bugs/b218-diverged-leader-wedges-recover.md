# B218: a leader that nobody could follow stopped the cluster, and `recover` too

**Found by** an independent test of the core (model-run).

**How it showed.** Two masters' folders were restored, and then the third started with the true history. In about half of the runs it won an election, committed nothing, and led for good. `recover` said that there was a primary.

**Cause.** Its followers had applied other entries, and so could store none of its own. They answered its heartbeats, so it never stepped down.

**Fix.** A master remembers which peers could not follow it, until they restart or it follows another. They count toward no quorum, poll or forced election of its own. So the pair leads again, and `status` says `master_diverged`.

The new test also showed a master that was sent a snapshot of the other history, with a later index and an earlier term than its own. It deleted that as its oldest, and stopped. It now refuses such a snapshot unless a recovery has given its history up.

**Test.** `a_master_that_the_others_cannot_follow_does_not_keep_an_operator_out`. It cost nothing.
