# B780: a second `recover` asked another master, and emptied the cache

**Found by** the simulator, with `--turn-back` 8200667 and `--turn-back --packed` 8300574, shortly before bc511309. No release has it.

**How it showed.** `recover` was interrupted, and a master other than the one that it had asked won an election. All then stood down for its number.
The manual says that running it again keeps the cache unless that master has restarted. On real processes none of ten objects was left.

**Cause.** The command asks the master that has applied the most, which was now the winner. Only the master that drew a number knows that nothing was done under it.

**Fix.** That master lists `recovery_unfinished` once it has stood down for its own number, and the command asks it first.
With every master within reach the order gives up nothing, so that master now carries it out by itself.

**Test.** `a_recovery_that_another_masters_election_overtakes_is_finished_unaided_with_every_object`, and
`an_interrupted_recovery_is_finished_unaided_though_another_master_wins`.

**What is left.** If that master has restarted, or another is away, the masters serve nothing until the command is run again. In both seeds a request to a standby had made it stand down, by [B521](b521-election-overtakes-a-recovery.md)'s rule,
just before it was cut off. It stopped the others when it returned.
