# B1121: a drain left both copies on one host

**Found by** an independent sweep of the simulator's seeds (model-run).

**How it showed.** A disk returned while its stand-ins were being made on the same host. Another host's draining copies were dropped, and 10 of 12 objects were left on one host.

**Cause.** The guard of a surplus drop counts copies, and not hosts.

**Fix.** The primary counts hosts before it proposes a surplus drop. The log's own guard is unchanged, so old entries apply as they did.

**Test.** `a_drain_drops_no_copy_for_two_that_share_a_host`.

**Cost.** None.
