# B520: a late reply stops a standby's log

**Found by** the simulator: `--turn-back`, seed 11769 at 83da0701.

**How it shows.** After `recover`, a master that has caught up gets no more entries until it or the primary restarts, or another is elected.
The primary's `status` calls it a standby and a voter, and shows no problem. So the loss of one more master stops all commits.

**Cause.** The master had answered from the history that was given up, and that reply came again, late. The primary sent it a second snapshot, of index 172,
though it had acknowledged 174. The Raft library ends a snapshot's sending only on a higher acknowledgement, and sends no entries meanwhile.

**Fix.** A reply that contradicts the log is ignored if the same boot has matched the log in this term.

**Test.** `a_late_reply_from_history_that_was_given_up_does_not_stop_a_master_that_has_caught_up`
