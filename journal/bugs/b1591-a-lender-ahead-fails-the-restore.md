# B1591: after B1011's fix, a restore without its nodes failed

**Found by** an independent test of the fixes to recovery (model-run).

**How it showed.** With a lent disk ahead and every node lost, `recover --nodes-lost` exited with 4. Run again, it found nothing to recover, and new nodes took no put.

**Cause.** It purged the lender's tenant in place of a recovery, and a purge needs the witnesses.

**Fix.** It purges only with most witnesses within reach. Otherwise it waits for them, or with `--nodes-lost` empties the cache, as before.

**Test.** `a_lender_that_is_ahead_does_not_stop_a_recovery_without_the_nodes`.

**Cost, and what is left.** It costs nothing.
