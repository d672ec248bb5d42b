# B510: a request that asked not to be stored was stored

**Found by** trying vLLM's `max_offload_tokens` as a user would.

**How it showed.** With the limit at 0, the same prompt later hit 896 of its 930 tokens.

**Cause.** kvkeep's connector never read the field. The LMCache connector kept LMCache's own `lmcache.max_offload_tokens`, but not vLLM's field, nor `lmcache.skip_save`, which only LMCache's in-process mode reads.

**Fix.** Both connectors take all three, and the limits on loads. The limit also covers Mamba's states, the tokens that a draft reads ahead, and the marker of a prefill. vLLM's connectors ignore a malformed limit. Here it counts as 0, since the caller meant to keep something out.
SGLang 1.0.1 has no such field, and vLLM does not act on OpenAI's `prompt_cache_retention` or pass it on.

**Test.** `test_a_request_stores_no_more_than_it_allows` in `test_vllm_requests.py` and `test_lmcache_engine.py`, and over HTTP in `test_vllm_faults.py`.

**Cost.** None.
