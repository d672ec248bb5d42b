# B1580 and B1581: the guard of B1306 could not be turned off

**Found by** an independent test of that fix (model-run).

**How it showed.** After `guardRollouts=false`, or a rollback to the chart of 0.4.0, rollouts were still refused. If the user deleted the policy by hand and a later upgrade made it again, it refused every rollout.

**Cause.** Helm was told to keep the policy and all its bindings. That was because an API server stops watching a policy's parameters once no bound policy reads them, and never starts again. The second symptom is that fault of the API server.

**Fix.** Helm keeps only the policy, and one binding that matches no pod. The others come and go with the setting.

**Test.** `test_the_guard_can_be_turned_off_and_on_again`.

**Cost, and what is left.** Two objects that do nothing outlast an uninstall. **B1581 is open:** if they are deleted by hand and made again, the guard is blind or refuses everything, until the API server restarts.

**Tried for B1581, and undone.** The policy and its lasting binding got a finalizer, so that the API server would never stop watching. `kubectl delete` then did not finish, and the next `helm install --wait` timed out after 60 s.
A policy with no parameters would avoid the server's fault, but it sees only the pod that is being deleted, and so can't tell whether another is down.
