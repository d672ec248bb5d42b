# B130: after a recovery, a leader could wait for ever for a snapshot of its own term

**Found by** the simulator, on one seed of 4,000. It came with a fix in this release, and was never released.

**How it showed.** Long after a `recover`, one master was emptied, and another restarted just after the next election. The winner never became the primary, and never stepped down.

**Cause.** A master that has seen fewer recoveries is sent only a snapshot of the leader's term. There is none until something commits in that term, and here that needed the very master that waited for it.

**Fix.** The leader insists on such a snapshot only if it can commit without that master.

**Test.** `after_a_recovery_a_leader_that_needs_an_emptied_master_can_still_fill_it`. It cost nothing.
