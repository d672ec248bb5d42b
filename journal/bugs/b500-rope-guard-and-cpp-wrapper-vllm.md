# B500: Inductor's `cpp_wrapper` escaped the watch on the CPU's RoPE kernel (vLLM)

**Found by** reading, as [B415](b415-rope-kernel-in-a-compiled-model-vllm.md)'s "not covered".

**How it showed.** A function compiled with `cpp_wrapper` passed the kernel its heads apart, and the guard saw nothing. Such a server would save state that depends on where a step began.
No whole server was run that way.

**Cause.** The guard wrapped the operator's Python object, and the compiled code calls the dispatcher from C++.

**Fix.** The guard is a kernel at the dispatcher's `BackendSelect` key, which every call passes, whoever makes it. The keys' version is 7.

**Test.** `test_the_cpus_rope_kernel_is_watched_in_a_model_that_is_already_compiled` in `test_vllm_config.py`.
