# B780: a second `recover` asked another master, and emptied the cache

**Found by** the simulator, with `--turn-back` 8200667 and `--turn-back --packed` 8300574, shortly before bc511309. No release has it.

**How it showed.** `recover` was interrupted, and a master other than the one that it had asked won an election. All then stood down for its number.
The manual says that running it again keeps the cache unless that master has restarted. On real processes none of ten objects was left.

**Cause.** The command asks the master that has applied the most, which was now the winner. Only the master that drew a number knows that nothing was done under it.

**Fix.** That master lists `recovery_unfinished` once it has stood down for its own number, and the command asks it first.
With every master within reach the order gives up nothing, so that master now carries it out by itself.

**Test.** `a_recovery_that_another_masters_election_overtakes_is_finished_unaided_with_every_object`, and
`an_interrupted_recovery_is_finished_unaided_though_another_master_wins`.

**If that master has restarted or is away,** the first of the others gives the order again after 5 s. It does so only if their own folders hold every commit,
and most witnesses are within reach and show no lost mark (`an_order_whose_master_is_gone_is_given_again_unaided_unless_history_was_lost`).
Otherwise the absent master may have gone on, or the cache would be emptied, and that is the operator's to decide.
