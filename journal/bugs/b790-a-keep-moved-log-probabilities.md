# B790: a request with `kvkeep.keep` gave its neighbours the wrong log-probabilities

**Found by** sending `kvkeep.keep` to `vllm serve` 0.36 with `logprobs`. It was never released.

**How it showed.** The request got HTTP 500. Those after it in the same step got the rows of another request, whether or not they had asked for a keep.

**Cause.** The connector takes the last output out of its batch until the keep is decided. vLLM 0.32 has log-probabilities in each output, but 0.36 packs them beside the outputs, by position.
The test ran one request at a time, and did not compare its log-probabilities.

**Fix.** An output's rows leave the batch with it, and are packed again into the batch that it joins.
Holding back only the finish reason would move nothing, but vLLM needs that beside the last token, to leave a stop token out of the text.

**Test.** `test_a_request_that_waits_for_its_keep_moves_nobodys_log_probabilities` runs four requests of different widths together.

**Untested releases.** One might pack something else by position. So no output is held back if a batch has a field that is not known, and the reply then promises no keep.
`test_no_output_is_held_back_from_a_batch_that_has_an_unknown_field` shows that. `kvkeep.qualify` also sends a batch with a keep, and compares its log-probabilities.
