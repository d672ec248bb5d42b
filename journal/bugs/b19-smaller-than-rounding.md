# B19: a dependence on later tokens that was smaller than rounding was cached (transformers)

**Closed by [a check of every model in 64 bits](../engines-contract.md#checking-an-architecture),** which replaced the trials that are described below. The script became `test_a_slight_dependence_on_the_length_in_a_model_with_experts`.

**Found by** the project's own records. A script showed it (model-run): in bfloat16, a layer mixed 1% of the last token into each, and a hit changed a token.

**Cause.** The trial allowed eight roundings, which is 6% in bfloat16. We had thought that nothing smaller could be told from rounding.

**Fix.** Two calls of one shape round a prefix alike. So the trial runs one prefix with two endings, and any bit that differs refuses the model.
With experts, or kernels that never repeat, the bits differ anyway. The trial then takes the gradient of the prefix's state by the later tokens, which is exactly zero in a causal model.

**Test.** `test_a_dependence_on_later_tokens_that_is_smaller_than_rounding`, with a dense model and one with experts. Both hit without the mixing.

**Cost.** New keys cost two more passes of 160 tokens, and with experts a third and its backward pass. No GPU has run it.

**The prompt's length.** We had argued that this could not be told from rounding, which also changes with the length. A review (model-written) refuted that.
On the CPU, the trial of a 16-bit model with a layer of the user's own now runs two lengths with each operator computed in 64 bits and rounded once, and allows what it would in 32 bits, 0.01%.
The test is `test_a_dependence_on_the_length_that_is_smaller_than_rounding`. The two lengths came out equal to the bit in SmolLM2-135M and GPT-2, in both 16-bit types, and their median distance was zero in 58 tiny architectures of transformers 5.27.1.
The 22 others that were tried have experts, whose kernel refuses 64 bits. That missed MPT (B2065), so stock models are now left out. For the others, new keys take about twice as long to try: 3.9 of 8.2 s of CPU for SmolLM2 in bfloat16, measured once on a loaded machine.

The first try left each result in 64 bits. CTRL keeps its table of positions in the type of its last call, so that trial changed the user's model.

**What is left, and why.** A dependence that the fixed prompt does not set off is [B24](b24-what-no-rule-closes.md). On a GPU, in a model with experts or with only stock layers, or with an operator that has no form in 64 bits,
a slight one on the prompt's length still passes for rounding. `slight_dependence_on_later_tokens.py` shows that with experts. So does a slight one on later tokens that has no gradient, in a model with experts.
The first is open, and not beyond repair: experts would need a kernel of our own, and a GPU a trial on one.

By reading, some FP8 kernels of vLLM and SGLang take one scale for a whole batch. That changes only how each value is rounded to 8 bits. Without any cache, such a server's answer already
depends on the requests beside it, and a hit gives state that it computed for these tokens beside others. So those stay cached. This was not measured.
