# B792: a beam search was stored though it said not to be

**Found by** sending `use_beam_search` with `max_offload_tokens: 0` to `vllm serve`. All three chunks were stored.

**Cause.** vLLM's server runs each step of a beam search as a new request, without `kv_transfer_params`. So a limit or a `kvkeep.ttl` never reaches a connector. The salt does.

**Fix.** Such a step is known by its id, and is not stored. It still loads. Passing the fields along would need a patch in the API server, and where that was missing the state would be stored in silence.

**Cost.** A prompt that only beam searches use is never cached.

**Test.** The end of `test_the_decode_server_waits_for_the_prefill_servers_saves`.
