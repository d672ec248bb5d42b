# vLLM's priority preemption saved blocks that were never computed

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** With `--scheduling-policy priority`, `--long-prefill-token-threshold` and a full KV cache, a server saved state
that gave another wrong tokens, through either connector.

**Cause.** vLLM gives a step's blocks their hashes as it schedules them. A more urgent request then preempted their request within
that step, and the hashes stayed on blocks that nothing filled. The request resumed from them. Both connectors trusted every hit
in vLLM's own cache that had the right weights and adapter.

**Fix.** At each preemption, the request's blocks past its computed tokens are evicted from vLLM's cache. That also mends the
request's own answer.

**Test.** `test_a_request_that_is_preempted_within_its_own_step_saves_only_what_it_computed` in `test_lmcache_engine.py`. Both
connectors get the guard from `Tracker`.

**Cost.** A preempted request recomputes a block that vLLM had hashed only in part.
