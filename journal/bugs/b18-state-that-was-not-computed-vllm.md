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

## Memory that is emptied with no call

**How it showed.** A thread cleared the KV cache beside a running request. State computed on the zeros was saved, and gave a second server wrong tokens.

**Fix.** A canary in vLLM's null block, which no request holds, so resets still work. It is read only when a step has just run or is about to. A save takes its own
copy of the blocks, and then checks the canary. A dead one ends the saves and counts as a lost cache, and the next inspection plants it again.

**Tests.** `test_nothing_is_saved_on_top_of_blocks_that_were_emptied_beside_a_running_request` and `test_a_program_empties_the_cache_under_a_save` in
`test_vllm_memory.py`, and the first's twin in `test_lmcache_engine.py`. That suite's held saves now wait before the copy, and no longer after it.

**Cost.** On the CPU each save copies its blocks. Each batch of a save reads 16 bytes of each layer. Through LMCache that read is on the engine's thread, so on a GPU
a step that stores waits for its forward pass. None of this was timed.

**What no fix can cover.** Values that other code writes into the cache while a step runs. The step writes the same memory, and only computing the state again could
tell whose they are. LMCache copies blocks in its own process after the connector's last word, so clearing them in that moment is such a write too. Memory that is
released and comes back with other bytes than zeros is seen only if its address changed: vLLM's padding may write to the null block, so other bytes there prove
nothing. No real unmapping has been tested.

## A token that vLLM hashes as an embedding

An independent test of the connectors (model-run) noted, by reading, that vLLM's block hashes leave out which positions hold embeddings. It hashes them as token 0,
so a prompt could hit the state of one with a real token 0 there, and be saved on top of it. A prompt with that token among embeddings is now not saved, and nor is
one that hits its blocks. The test is `test_an_embedding_is_not_saved_on_the_state_of_a_token_that_vllm_hashes_alike` in `test_vllm_config.py`. It was not shown on servers.
