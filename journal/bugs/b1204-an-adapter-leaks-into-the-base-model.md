# B1204: a LoRA adapter's state was stored as the base model's (vLLM 0.32 on a CPU)

**Found by** an independent test of vLLM's connector (model-run).

**How it showed.** A server that had never held the adapter loaded 384 tokens and gave wrong ones.

**Cause.** vLLM's CPU kernels index the slots with -1 for a token that has no adapter, and so apply the last slot's. vLLM 0.33 has mended that.

**Fix.** The connector tries the kernel once. If it is wrong, a base-model request is no longer saved once it has shared a step with a LoRA request, nor is what builds on its blocks. The kernels don't run in other steps, so the base model still hits.
A step's tokens are now judged before its admissions, since a new request can hit blocks that the same step fills.

**Test.** `test_the_base_models_state_is_saved_only_if_no_adapter_has_leaked_into_it`.

**Cost.** Such servers have new keys. The first server's own answer is still vLLM's wrong one.
