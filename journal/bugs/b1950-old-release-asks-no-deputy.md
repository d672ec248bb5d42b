# B1950: a master of 0.4.0 was recovered without the deputies

**Found by** an independent test of [B1786's fix](b1786-one-machine-stops-every-call.md) (model-run).

**How it showed.** During a roll, the rack with the last old master was cut off and recovered. The other side kept its lease by a deputy, and served all 20 removed values on its disk.

**Cause.** That every member had stored the deputies was taken to mean that each would ask them.

**Fix.** A log names deputies only from level 2 on.

**Test.** `no_deputy_counts_while_a_master_may_run_a_release_that_asks_for_none`.

**Cost.** B1786 stays until the upgrade is finished.
