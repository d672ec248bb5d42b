# B104: the master of an earlier recovery deposed that of a later one

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The operator recovered on A, A died, and the operator recovered on B. When A returned it took over in 6 of 10 tries, and every get missed. The `recover` on B also often exited 0 with `history_lost` still on.

**Cause.** Both had leapt their terms by the same step plus a random number, and the higher term won. `recover` took the disks for settled when the new primary had forgotten them and none had yet mounted.

**Fix.** No master follows a leader that has been through fewer recoveries than it has applied. It takes the term, and the next election outbids it. B has the higher count, since the disks showed it A's history.
`recover` waits for the nodes' disks that were in service, or with `--nodes-lost` for one.

**Tests.** `the_master_of_an_earlier_recovery_gives_way_to_a_later_one` and `a_second_recovery_on_another_master_ends_its_alarm_and_outlasts_the_first_ones_return`. The tester's script passes its six tries.

**Guessed wrongly.** The first try passed on real processes and failed in the model: A deleted the snapshot that B sent, as older than two of its own. Such a snapshot must now be of the current term.

**Cost.** One more election. With every node lost, `recover` waits out its timeout.

**Equal counts.** If A died before any disk had mounted on it, the terms still decided. The ids of [B132](b132-two-recoveries-meet-unnoticed.md) end that
(`a_recovery_that_never_served_gives_way_to_a_later_one_of_the_same_count`).
