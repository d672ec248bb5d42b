# In vLLM and LMCache, old weights' state outlived an update

**Found by** an independent test of the connectors for vLLM and LMCache (model-run).

**How it showed, and why.**

| Wrong tokens after | Cause |
|---|---|
| A request queued through an update, with LMCache | Its salt and its lookup were kept, and only its saves were stopped |
| One request between a reload and the reset, with LMCache | That connector did not know that vLLM's own cache was stale |
| A request for prompt log-probabilities, then an update | vLLM ran it without waiting for the workers' inspection, so it had no record |
| `reload_weights` with a path and another argument, then with none, on a CPU | The scheduler guessed the path from the arguments |

**Fix.** Every request has a record, in a `Tracker` that both connectors use. One that runs before the inspection is back saves
nothing, and what it left in vLLM's cache gets its meaning from that inspection, even if the request has ended. A request with no
record at all makes the cache ambiguous. LMCache's tracker and lookup are dropped when a request's record changes. Each worker
names the weights that it has just reloaded, from the path that vLLM used, and only if every hidden layer was replaced.

**Tests.** `test_a_request_that_queues_through_an_update_loads_nothing_old` and
`test_state_on_top_of_vllms_stale_cache_is_not_saved` in `test_lmcache_engine.py`.
`test_what_a_scoring_request_left_in_vllms_cache_is_on_record` and `test_a_reload_without_a_path_reads_the_last_one_given` in
`test_vllm_weights.py`.

The test of a worker's own sleep under LMCache expected that nothing is ever shared again. It had emptied no block, so the state
that it refused was right. Its replacement in `test_lmcache_engine.py` empties the cache, and checks answers and later hits.

**Cost.** Through LMCache, each reset and each unknown call now costs a pass over the weights. In return such a server shares
again afterwards, where it used to share nothing until it restarted.
