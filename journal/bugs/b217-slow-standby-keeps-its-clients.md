# B217: a slow standby kept the clients whose puts it failed

**Found by** an independent test of the core (model-run).

**How it showed.** In a crowded cluster, the path to one standby gained 0.3 s each way. The clients that relayed through it saved nothing with a deadline of 1 s, for as long as that lasted.

**Cause.** A client left a standby only after 1 s of silence.

**Fix.** It also leaves after three reserves in a row whose first answer took over half of their time, and over 250 ms. On its next visit one is enough.

**Test.** `puts_leave_a_standby_that_is_always_too_slow_for_them_and_try_it_ever_more_rarely`.

**Cost.** A client that is that far from all masters ends up at the primary itself. The effect on an overloaded fleet was not measured.
