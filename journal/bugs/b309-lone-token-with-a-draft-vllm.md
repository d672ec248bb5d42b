# B309: with a draft, a hit that left one token often gave wrong tokens (vLLM)

**Found by** an independent test of the fixes (model-run), as two wrong answers through LMCache under stalls.

**How it showed.** vLLM 0.32 on a CPU, an n-gram draft, five clients, and prompts that ended one token past a chunk. With no fault and vLLM's own cache off, 48 of 672 answers were wrong through kvkeep's connector,
and 99 of 427 through LMCache. A lone client got right answers.

**Cause.** The fault is vLLM's: it also showed with no connector, after hits in its own cache. By reading, vLLM pads a new request that has one token left with empty guesses, to the size of a decoding step.
It went wrong only beside a request with a temperature above 0, and state that was saved after such steps was right. Why was not found, and GPUs and 0.36 were not tried.

**Fix.** With a draft, both connectors leave at least two tokens to compute. The same runs then had no wrong answer in 659 and 490.

**Tests.** `test_a_hit_leaves_two_tokens_if_there_is_a_draft` in `test_lmcache.py`, and the last case of `test_a_hit_that_leaves_no_room_for_a_draft_is_computed` in `test_vllm_models.py`.

**Cost.** Through kvkeep's own connector, such a prompt loads one chunk fewer.

**Not changed.** A hit in vLLM's own prefix cache can still leave one token, as it does without kvkeep. In a run where 11 of 24 such answers were wrong, the state that they saved was right for its tokens in all 24.
