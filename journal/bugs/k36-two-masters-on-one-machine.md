# K36: a fresh install never became healthy in a test

**Found by** CI, and traced by an independent test of the operator's tools (model-run).

**How it showed.** `wait_healthy` timed out after `helm install`, now and then, and printed nothing of the cluster.

**Cause.** The test was wrong. It turns off `master.spread` to fit five masters on three machines, and each machine is a rack. The scheduler then only prefers to spread them.
If one machine's volumes are late, two of three masters share a rack, and `rack_holds_masters` rightly stays. With one machine cordoned during the install, that happens every time.
CI's own failure printed no status, so this is a sufficient cause, and no other was found.

**Fix.** The test's install has a hard constraint that spreads the masters evenly. It still requires a cluster with no problem at all. A wait that times out now prints what it last saw.

**Test.** With a machine cordoned, the third master now waits for it. `test_a_rollout_waits_while_a_master_is_down` also checks the spread.

**Cost, and what is left.** It costs nothing.
