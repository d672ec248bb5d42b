# B1202: one request's `mrope_position_delta` poisoned a shared prefix (vLLM)

**Found by** an independent test of vLLM's connector (model-run).

**How it showed.** After one text request with that field, another server loaded 384 tokens of the same system prompt and gave wrong tokens. A value past the RoPE table ended the engine.

**Cause.** vLLM shifts a request's positions by that field whenever a connector that loads is configured. The names covered the tokens, media, salt and adapter, and nobody had listed what else vLLM reads from a request.

**Fix.** If all the connectors are kvkeep's, the field is dropped as the request arrives, so it runs as it would without kvkeep. Beside another maker's connector it stays, since not all of them mark a hand-over in the same way. The request is then neither loaded nor saved, nor is one that builds on its blocks in vLLM's own cache.
`tests/engines/inputs/` now lists each field, endpoint and reader of a free-form field, with why it is safe. The same search of vLLM 0.33 to 0.35 found nothing more.

**Test.** `test_vllm_positions.py`, and `test_all_that_vllm_reads_from_a_request_is_reviewed`.

**Cost.** Models with M-RoPE have new keys. An unknown key in `vllm_xargs` does not turn the cache off, as vLLM does not read it.
