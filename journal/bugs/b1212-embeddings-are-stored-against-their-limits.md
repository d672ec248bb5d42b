# B1212: embedding and scoring requests were stored although they said not to be (vLLM)

**Found by** an independent test of vLLM's connector (model-run).

**How it showed.** `/v1/embeddings` with `max_offload_tokens: 0` stored all 7 chunks.

**Cause.** Those endpoints drop `kv_transfer_params` in silence. Only beam search had been known to.

**Fix.** A request whose endpoint can't say no is not saved: any pooling request, and those whose ids are of scoring, decisions and speech. The log says so once. The review of inputs fails on a new file that submits requests.

**Test.** `test_a_request_whose_endpoint_drops_its_limits_is_not_saved`.

**Cost.** A server that only embeds or scores now caches nothing.
