# B1404: the dashboard multiplied evictions by the number of masters

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** 535 evictions showed as 1,605.

**Cause.** The count comes from the replicated catalog, so every master exported it, and the panel adds them up.

**Fix.** Only the primary exports it, like the other figures of the whole cluster. Taking the maximum in the panel would show a standby's catching up as a burst of evictions.

**Test.** `test_from_a_checkout_to_a_monitored_cluster` requires the sum in a real Prometheus to equal the count in `status`. The tester's script insists on a series from each master, so it can no longer set its scene.

**Cost, and what is left.** It costs nothing.
