# B307: LFM2 and DeepSeek on a CPU answered a hit otherwise than a miss (vLLM)

**Found by** an independent test of the connectors (model-run).

**How it showed.** 198 of 202 hits differed from computing the prompt. So did 80 of 81 in vLLM's own cache, with no connector. The guard below then caught DeepSeek too, where one hit of three gave another token.

**Cause.** The fault is vLLM's. Its RoPE kernel for CPUs gives other results for a query of shape (tokens, heads, size) than for the same values as (tokens, heads × size), and LFM2 passes the first.
With no cache at all, that model's first attention layer was 50% off transformers', and its answers changed with the size of a step. With the kernel turned off, LFM2 and DeepSeek both agree with transformers.

**Fix.** A worker on the CPU watches that kernel. Once it has been given such a query, nothing is saved, and the log says so. That needs no list of models. vLLM's answers are still wrong, but no longer depend on kvkeep.
A compiled model does not use the kernel unless `custom_ops` asks for it: see [B415](b415-rope-kernel-in-a-compiled-model-vllm.md).

**Guessed wrongly.** That the convolution's state was at fault. Those layers agreed with transformers to a few roundings.

**Test.** `test_a_model_that_the_cpus_rope_kernel_gets_wrong_is_not_saved` in `test_vllm_hybrids.py`. The test of latent attention now turns that kernel off. It had compared two hits, and so missed this.

**Cost.** Such models get no hits on a CPU, unless that kernel is turned off, as the log explains.
