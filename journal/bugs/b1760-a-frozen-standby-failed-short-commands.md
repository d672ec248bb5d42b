# B1760: one frozen standby failed every command with a timeout of a second

**Found by** an independent test of the fix for [B1012](b1012-back-to-the-cluster-that-was-given-up.md) (model-run). It was never released.

**How it showed.** `kvkeep get --timeout=1s` failed ten times of ten, and so did a new client's calls in its first second.

**Cause.** A new process waited a whole second for the slowest address, in case that was a rival's.

**Fix.** Once most addresses agree, the rest get three times as long as those took, and at least 0.2 s. So a slow network or a busy client still waits longer.

**Test.** `a_frozen_master_does_not_cost_every_new_process_the_second_that_a_dial_gets`

**Cost.** A rival that is slower than that is missed until it answers. No wait can tell it from a frozen master.
