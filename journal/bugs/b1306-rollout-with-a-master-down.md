# B1306: the chart's rollout stopped the cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Master 0 was frozen and not ready. A rollout deleted master 2 all the same, and no put was saved for the 56 s that the script watched.

**Cause.** With `podManagementPolicy: Parallel`, the StatefulSet controller waits only for the pods that it has already replaced. A disruption budget does not bind it.

**Fix.** The chart has an admission policy. It refuses the controller the deletion of a ready pod while fewer than all of its set are ready. That covers masters, witnesses and nodes on volumes.
A DaemonSet already counts pods that are down.

| Other way | Why not |
|---|---|
| `OrderedReady` | The field can't change on an existing set, and no master is ready until the others run |
| A hook before each upgrade | It misses `kubectl rollout restart`, and a master that fails during the rollout |
| `OnDelete` and a script | The documented `kubectl rollout` commands would stop working |
| A `preStop` hook that waits | It would also hold up a full stop and an uninstall |

**Test.** `test_a_rollout_waits_while_a_master_is_down`, with a real controller. Without the policy, master 2 is stopped.

**Cost, and what is left.** The chart needs Kubernetes 1.30 and the right to make the policy, unless `guardRollouts` is off. A pod that is broken by its settings must be deleted by hand to get new ones.
Kubernetes takes three probes to notice a frozen master, and a step may fall in those seconds. Nodes and witnesses are separate sets, and do not wait for each other.
