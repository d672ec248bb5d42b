# B1693: one user's NaN reached another's prompt, and was saved (vLLM)

**Found by** an independent test of real servers (model-run).

**How it showed.** One request had a NaN in its embeddings. Another user's text was then prefilled in the same blocks, and a clean twin that loaded it answered `[0, 0, 0, 0]`.

**Cause.** vLLM's attention reads the unfilled part of a block with a weight of zero, which does not cancel a NaN. kvkeep saved the result.

**Fix.** Both connectors read the blocks before a save, and leave out those transfers that hold a NaN.

**Tests.** `test_state_that_a_nan_has_spread_through_is_not_saved`, and `…_is_not_stored` for LMCache.

**Cost.** Each save reads its blocks once more: on a saving thread, or behind LMCache within the step. That was not timed, and no GPU has run it. Servers with `--enable-prompt-embeds` start cold.

**What is left.** A KV cache that packs its values with their scales is not checked. Plain FP8 is, but only `test_a_nan_is_seen_in_a_kv_cache_of_8_bits` shows that, with no engine. The other adapters had the same bug (B1985, B1986), and 8 bits could hide it (B1987).
