# B415: a compiled model escaped the watch on the CPU's RoPE kernel (vLLM)

**Found by** checking what [B307](b307-cpu-rope-kernel-vllm.md)'s guard leaves open.

**How it showed.** LFM2 on a CPU, compiled, with `custom_ops` set to `all`. Three hits of three gave other tokens than a miss.

**Cause.** The guard wrapped vLLM's Python function, and a compiled graph calls torch's operator.

**Fix.** It wraps the operator. The keys' version is 6, so what such a server has saved is not loaded.

**Test.** `test_the_cpus_rope_kernel_is_watched_in_a_model_that_is_already_compiled` in `test_vllm_config.py`. Real servers under Inductor were tried once, outside CI: LFM2 saved nothing, and Qwen3 still hit.

**Cost.** The engines start cold.

**Ruled out.** That the guard must stop loads too. The keys cover `custom_ops` and the compiler's mode, so only a server that is wrong in the same way could have saved the state, and it saves none.

**Guessed wrongly.** That the warm-up would trip the guard before the first lookup. On a CPU it comes before the connector is made.

**Not covered** was Inductor's `cpp_wrapper`, until [B500](b500-rope-guard-and-cpp-wrapper-vllm.md).
