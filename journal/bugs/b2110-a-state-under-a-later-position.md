# B2110: a recurrent state was saved under a later position (vLLM)

**Found by** an independent test of the engines' answers (model-run).

**How it showed.** `vllm serve` 0.32 ran Qwen3-Next on a CPU, with prefix caching and no `--block-size`. It saved the state after token 2,048 as that after 2,304. A sound server loaded it, and gave other tokens.

**Cause.** After its handshake, vLLM's server checks its configuration again, and the CPU platform puts the block size there back to 128. The blocks held 384 tokens.
So steps ended within a block, and vLLM took the state at a step's end for that at the block's. Its own cache was wrong too. vLLM 0.36 has mended this, and an engine in the user's process has no handshake.

**Fix.** As each request arrives, the connector restores the block size with which the engine was built. The keys of models with recurrent layers on a CPU change.

**Considered.** To refuse such states would have left vLLM's own cache wrong, and whatever is computed on top of it.

**Test.** `test_a_recurrent_state_is_that_of_its_blocks_end_after_the_servers_handshake`, which failed before the fix under 0.32.

**Cost.** Those models start cold, so `tests/python/released_keys.txt` has a new revision.
