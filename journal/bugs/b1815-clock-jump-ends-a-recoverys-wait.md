# B1815: a jump of the clock ended a recovery's wait

**Found by** the simulator (`--turn-back`, seed 14392 at 6ff24334).

**How it showed.** A master was recovered 0.4 s after the witness had stored its number, while the others' lease still ran. Both sides served.

**Cause.** The wait of 2.2 s was measured on the monotonic clock, which jumped ahead, as it may when a virtual machine is moved.

**Fix.** It is measured in the time for which the master has been awake, to which a jump adds at most two heartbeats. It also starts again whenever too few disks are known to hold the number.
The lease stays on the monotonic clock, where a jump can only shorten it.

**Test.** `a_jump_of_the_clock_does_not_shorten_a_recoverys_wait`.

**Cost.** A master that stalls during the wait waits that much longer.
