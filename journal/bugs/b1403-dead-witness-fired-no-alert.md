# B1403: a dead witness fired no alert

**Found by** an independent test of the operator's tools, and one as a new user (model-run).

**How it showed.** With two nodes and a witness, the witness died. No alert was even pending, though one more fault would stop removes.

**Cause.** Its problem had the kind `disk_silent`. `KvkeepProblem` leaves that kind to `KvkeepDiskNotServing`, whose metric lists no witness. After an hour the witness departed, and the problem went too.

**Fix.** It has its own kind, `witness_silent`, which lasts for as long as it holds a seat. The page's headline no longer counts it among the disks.

**Test.** `test_from_a_checkout_to_a_monitored_cluster` kills the witness, and waits for the alert in a real Prometheus. `a_dead_witness_is_a_problem_for_as_long_as_it_has_a_seat` covers the hour.

**Cost, and what is left.** A script that looked for `disk_silent` to find dead witnesses must look for the new kind.
