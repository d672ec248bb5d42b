# B132: two clusters met with no alarm if each had been recovered

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** One master was recovered and later cut off. Another was recovered with `--nodes-lost`. After healing, one side's key gave the other's value, and nothing said so.
The first fix needed both sides to be serving when they met. If the first had stopped before the second recovery, it took over in 4 of 6 tries on its return, and served the value that the second had replaced.

**Cause.** A recovery was known only by its count. With equal counts neither history gave way, and the higher term led, which is chosen at random.

**Fix.** Each recovery also has an id, made of the time and a random number (`consensus/lineage.rs`). Histories are ordered by count and then by id, so one always gives way. If it has served, and the
counts are equal, it raises `history_lost`. That needs no clock: the time only lets the later recovery win quietly over one that never served.

**Tests.** `two_masters_that_were_recovered_in_turn_serve_nothing_once_they_meet` on real processes, `two_recoveries_that_both_served_are_noticed_though_they_never_ran_at_once` and
`two_clusters_are_noticed_though_each_has_been_forced`.

**Guessed wrongly.** That the order was enough. A sole voter that had restarted took the other side's later term for a sign that its own group had grown, and never stood. The new tests showed that.

**Cost.** Wire version 5, log files 3 and snapshot files 2. Two recoveries that were both made by earlier versions have no ids, and are not told apart.
