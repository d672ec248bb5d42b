# B418: a load that failed during a forced reset could kill vLLM

**Found by** looking for [B417](b417-failed-load-rewinds-others-lmcache.md)'s mistake in kvkeep's own connector.

**How it showed.** vLLM 0.32 with asynchronous scheduling, which a test forced on a CPU. A forced reset took the blocks of a load that was failing. A request for prompt log-probabilities got those blocks, and the engine died of an `IndexError`.

**Cause.** The failure is reported by block, after the reset. vLLM rewound the blocks' new owner while its next step was under way. Other requests wait until the workers have been inspected, and the report is back by then.

**Fix.** Reports of the blocks that a reset has released are ignored until that inspection is back. No load starts before then, so no real failure is hidden.

**Tests.** `test_a_failed_load_whose_blocks_a_reset_gave_away_rewinds_no_other_request` and `test_a_load_that_fails_after_a_reset_is_still_recomputed` in `test_vllm_overlap.py`.

**Considered.** Reporting every failure by request is simpler, but a load that came back short would lose its prefix. Doing so only after a reset misses a report that is already on its way.

**Cost.** None.

**Ruled out.** That this scheduler lets a block be saved before it is computed. A save covers only tokens that vLLM already knows, and follows the step that computes them.
Random traffic with hang-ups, resets and frozen nodes gave no wrong answer or stored chunk, with Llama, Gemma 3, LFM2 and a draft model on 0.32, EAGLE on 0.36, and Gemma 3 through LMCache. No GPU was tried.
