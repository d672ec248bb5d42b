# B310: through LMCache, a hit with a draft and a sliding window gave wrong tokens

**Found by** an independent test of the fix of B309 (model-run), which caused it.

**How it showed.** With Gemma 3 and an n-gram draft, a hit on a whole prompt changed its log-probabilities. The next prompt with the same start got wrong tokens, 4 times of 4.

**Cause.** B309's fix computes a prompt's last two tokens. LMCache loads only the window of the last one, so the other read a block that nothing had filled, and vLLM then cached that block.

**Fix.** With a draft and any group that drops blocks, LMCache's lookup leaves out the prompt's last token. At most a hit's own last token is then computed again.

**Test.** `test_a_hit_leaves_two_tokens_if_there_is_a_draft[64]`. Without the fix, the prompt that follows the hit gets wrong tokens. The tester's script passes in both of LMCache's modes.

**Cost.** Such a prompt, if it ends exactly at a chunk's end, loads one chunk fewer.
