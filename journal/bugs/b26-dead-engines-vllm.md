# vLLM died under LMCache, and its pause, sleep and reset failed

**Found by** an independent test of the connectors for vLLM and LMCache (model-run). The clash of layouts was a stated limit.

| How it showed | Cause | Fix |
|---|---|---|
| A client hung up during a hit through LMCache, and the engine died | LMCache reported the request as both received and sent, so vLLM freed it twice | A request that ends before it has run waits for no stores, and workers don't report it as sent |
| Two data types, or `-tp 2` and `-pp 2`, on one LMCache server killed an engine | That server keeps one layout for each model's name | The name holds a digest of the layout. Prefetch maps the plain name to it |
| `/pause`, `/sleep` and a forced reset gave HTTP 500 | vLLM can't preempt a request that is parked for a load | Both connectors wait for the loads, free those blocks, and have the requests start again |

**Tests.** `test_a_client_hangs_up_during_a_load` and `test_an_update_while_a_request_is_parked_for_its_load` in
`test_lmcache_engine.py`, and `test_a_reset_while_requests_are_parked_for_loads` in `test_vllm_memory.py`.
`test_our_connector_keeps_stages_and_shards_apart` now puts both engines on one LMCache server.

**Cost.** A reset waits for the loads under way, which are then made again. LMCache's metrics show the longer model name.

**Guessed wrongly.** That a worker could leave out the second report by itself. It may have reported the load before the
scheduler hears of the hang-up, so the scheduler has to decide.
