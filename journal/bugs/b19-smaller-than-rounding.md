# B19: a dependence on later tokens that was smaller than rounding was cached (transformers)

**Found by** the project's own records. A script showed it (model-run): in bfloat16, a layer mixed 1% of the last token into each, and a hit changed a token.

**Cause.** The trial allowed eight roundings, which is 6% in bfloat16. We had thought that nothing smaller could be told from rounding.

**Fix.** Two calls of one shape round a prefix alike. So the trial runs one prefix with two endings, and any bit that differs refuses the model.
With experts, or kernels that never repeat, the bits differ anyway. The trial then takes the gradient of the prefix's state by the later tokens, which is exactly zero in a causal model.

**Test.** `test_a_dependence_on_later_tokens_that_is_smaller_than_rounding`, with a dense model and one with experts. Both hit without the mixing.

**Cost.** New keys cost two more passes of 160 tokens, and with experts a third and its backward pass. No GPU has run it.

**What is left, and why.** A dependence that the fixed prompt does not set off is [B24](b24-what-no-rule-closes.md). A slight one on the prompt's length can't be told from rounding, which also
changes with the length. Nor can a slight one that has no gradient, in a model with experts.

By reading, some FP8 kernels of vLLM and SGLang take one scale for a whole batch. That changes only how each value is rounded to 8 bits. Without any cache, such a server's answer already
depends on the requests beside it, and a hit gives state that it computed for these tokens beside others. So those stay cached. This was not measured.
