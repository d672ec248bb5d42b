# B308: a pipeline stage might have saved a recurrent state before writing it (vLLM)

**Found by** an independent test of the connectors (model-run), by reading. **It was not reproduced.**

**Cause,** by reading vLLM 0.36. With a draft, the state at a block's end within the output is written once the guesses have been judged. An early stage hears of that some steps later, and the scheduler may offer the state sooner.

**Fix.** As a precaution, with both a draft and pipeline stages no recurrent state past the prompt is saved.

**Test.** `test_no_recurrent_state_is_saved_that_an_early_stage_may_not_have_written` in `test_vllm_config.py` checks the rule, with no engine.

**Cost.** Such a server resumes a chat from the end of the last prompt at best.
