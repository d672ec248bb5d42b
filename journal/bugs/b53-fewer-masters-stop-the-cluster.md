# B53: lowering `master.replicas` stopped the cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After growing from three masters to five, `helm rollback` reported success, and every get was `UNAVAILABLE`. Separately,
an `image.tag` of `20270107` or `1.10` in a values file became `2.0270107e+07` or `1.1`.

**Cause.** The list of masters was in each pod's arguments, so a third master restarted just as two were deleted. Nothing guarded a lower count.
The schema allowed a number as the tag.

**Fix.** The list comes from a ConfigMap, so a change of the count restarts no master. An upgrade is refused while a master that it would delete
is ready, which means that it votes. The tag must be a string.

**Tests.** `test_going_from_five_masters_to_three_never_stops_the_cluster`, and the tag's case in `test_a_mistake_in_the_values_is_named`.

**Left.** `helm rollback` and `helm template` look nothing up. A rollback from three masters to one still stops the cluster, until the count is raised
again (`test_raising_the_count_again_undoes_a_rollback_to_one_master`). By reading, so can one from five to three that also changes the masters' image.
A hook could check the members first, but it would need a working cluster, and so would block the rollback of a broken one.

**Cost.** `--set image.tag=123` now needs `--set-string`. Whoever runs Helm must be allowed to get pods.
