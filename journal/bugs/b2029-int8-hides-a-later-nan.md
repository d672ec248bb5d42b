# B2029: int8 layers hid a NaN that came later in the same prompt (vLLM)

**Found by** running the script of [B1991](b1991-fp8-hides-a-later-nan.md) on the checkpoint of [B1988](b1988-int8-hides-a-nan.md), after both fixes (model-run).

**How it showed.** A second server loaded two chunks, and gave other tokens.

**Cause.** The NaN lay in the last block, which is not saved. It spread back within the step, and int8 rounded it to numbers.

**Fix.** For a quantised model on the CPU, the direct connector reads the blocks that a step has written for a request, unless that was one token. If any holds a NaN or an infinity, nothing that builds on any of them is saved.

**Test.** `test_a_quantised_model_saves_no_chunk_of_a_step_that_ended_in_a_nan`.

**Cost.** One more read of those blocks in each such step, which was not timed. Other set-ups are as for B1988.
