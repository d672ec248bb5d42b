# vLLM and LMCache saved one LoRA adapter's state as another's

**Found by** an independent test of the connectors for vLLM and LMCache (model-run).

**How it showed.** Through LMCache, with `load_inplace` under traffic: a request between the writing of the files and the load
poisoned the new adapter's keys, and one in flight poisoned the old adapter's on other servers. In vLLM on a CPU, `cp` over a
loaded adapter's file did the same.

**Cause.** The LMCache connector named an adapter by its files at the request's arrival, and never heard what the workers held.
And vLLM's tensors go on mapping the file if they need no conversion, so the adapter changed when it next got a slot.

**Fix.** The LMCache connector uses the workers' reports, as kvkeep's own does. A request stops saving when its adapter changes,
and a worker drops a store whose adapter is not the one that it read. Workers copy an adapter's tensors out of the file.

**Tests.** The three tests of adapters in `test_lmcache_engine.py`, and
`test_an_adapter_whose_file_is_overwritten_stays_what_was_read` in `test_vllm_weights.py`.
`test_our_connector_keeps_adapters_and_weights_apart` expected a miss once a loaded adapter's files had changed. It now expects a
hit with the same answer, and still that the new files' adapter misses.

**Cost.** One copy of each adapter as it is loaded, unless vLLM has pinned it. Through LMCache, loading an adapter now makes the
workers check their weights, and requests that run in that step save nothing more.
