# vLLM and LMCache saved state that was never computed, or had been freed

**Found by** an independent test of the connectors for vLLM and LMCache (model-run). The second part was a stated limit.

**How it showed.** Through LMCache, a request for prompt log-probabilities whose first chunk was cached left chunks that gave
another server wrong tokens. And after a call to vLLM's workers had released the KV cache's memory, state computed on the
zeroes was saved.

**Cause.** vLLM throws away the hit of such a request, but LMCache's tracker went on counting it as computed, and stored
blocks that were only partly filled. For the second part, only `sleep` and `discard` were taken to empty the cache.

**Fix.** Both connectors now decide through one `Tracker` in the scheduler and one `Inspector` in each worker. Every store
through LMCache is bounded by vLLM's own count of computed tokens, and a request that wants every token makes no lookup.
Any call to the workers that is not known to leave the KV cache alone makes vLLM's prefix cache ambiguous until it is reset.
`sleep` and `discard` are watched on vLLM's allocator too, and an engine in a program's own process compares a sample of its
cache as it leaves idle. State that another connector loaded is no longer saved through
LMCache either.

**Tests.** `test_a_hit_that_vllm_discards_does_not_count_as_computed` in `test_lmcache_engine.py`,
`test_state_on_top_of_blocks_that_a_call_has_emptied_is_not_saved` in `test_vllm_weights.py`, and
`test_a_program_puts_the_allocator_to_sleep_itself` and
`test_nothing_is_saved_on_top_of_blocks_that_a_program_emptied_with_no_call` in `test_vllm_memory.py`.

**Cost.** After a call of the operator's own, even one that only reads, requests that hit vLLM's cache are not saved until a
reset. LMCache's lazy offload is turned off: it checks a block only by its hash, which the same tokens give under other weights.

**What is left.** A program that frees the memory past vLLM's allocator, with no call, while saves are reading it or requests are
running. A canary block was considered and dropped: a block that the connector holds for good makes every reset
fail, and reading memory between calls can touch pages that are unmapped. No real unmapping has been tested.
