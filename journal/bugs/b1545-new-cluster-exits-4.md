# B1545: a `recover --nodes-lost` that had worked exited 4

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** In 5 of 16 runs it said that the addresses did not settle which cluster was meant.

**Cause.** It dialled again before every master had changed its id.

**Fix.** It dials until it finds the new id alone, or its timeout passes.

**Test.** `a_cluster_that_lacks_a_master_notices_no_trial_without_disks` takes that path, though it does not force the race.
