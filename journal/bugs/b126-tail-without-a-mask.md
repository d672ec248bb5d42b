# `generate` took the tokens after a hit for the whole prompt

**Found by** an independent test of the connectors (model-run).

**How it showed.** `generate(ids[:, loaded:], past_key_values=past)`, with no mask, answered rightly on a miss. On a hit it answered as if the prompt were only its tail.

**Cause.** Only a longer mask marked a call as having just the new tokens. Without one they passed for another prompt, and the prefix was dropped.

**Fix.** A pass from position 0 that is given the tokens after the loaded prefix raises `PrefixMismatch`.

**Test.** `test_only_the_new_tokens_without_a_mask_are_refused` in `test_transformers_generate.py`.

**Cost.** A different prompt that happens to begin with those tokens raises too.
