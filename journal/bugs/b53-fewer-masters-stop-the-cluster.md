# B53: lowering `master.replicas` stopped the cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After growing from three masters to five, `helm rollback` reported success, and every get was `UNAVAILABLE`. Separately,
an `image.tag` of `20270107` or `1.10` in a values file became `2.0270107e+07` or `1.1`.

**Cause.** The list of masters was in each pod's arguments, so a third master restarted just as two were deleted. Nothing guarded a lower count.
The schema allowed a number as the tag.

**Fix.** The list comes from a ConfigMap, so a change of the count restarts no master. An upgrade is refused while a master that it would delete
is ready, which means that it votes. The tag must be a string.

**Tests.** `test_going_from_five_masters_to_three_never_stops_the_cluster`, and the tag's case in `test_a_mistake_in_the_values_is_named`.

**The second fix.** `helm rollback` renders nothing anew, so a rollback from three masters to one still stopped the cluster. Each revision now has a hook that runs before a rollback to it, and removes the masters that it lacks
(the hidden `kvkeep masters trim`). With no primary it does nothing, so a broken release can still be rolled back. `test_a_rollback_to_one_master_removes_the_others_first` and
`test_a_release_with_no_primary_can_be_rolled_back` show both. `test_a_rollback_whose_hook_fails_deletes_no_master` and `test_three_masters_of_five_go_on_after_a_rollback_without_the_hook` cover the rest.

**Cost.** `--set image.tag=123` now needs `--set-string`. Whoever runs Helm must be allowed to get pods and to make jobs. A rollback with no primary takes 20 s longer. The hook needs the operator's secret, so it goes with the console.
Revisions of earlier charts have none.
