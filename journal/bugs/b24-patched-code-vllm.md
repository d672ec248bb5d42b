# A patched vLLM shared keys with an unpatched one

**Found by** the project's own records, as a stated limit. An independent test of the connectors (model-run) showed it on real servers.

**How it showed.** One server had `torch.nn.functional.silu` replaced, and gave another wrong tokens.

**Cause.** The keys covered only the model's classes and the files that define them.

**Fix.** The walk that all adapters share now covers `torch.nn.functional`. vLLM's workers also look for the user's code in every
imported file of vLLM, and need a `model_id` for modules that come from no installed package.

**Test.** `test_a_patch_in_any_of_vllms_files_changes_the_keys` in `test_vllm_weights.py`.

**Cost.** About 0.15 s of CPU at each inspection.

**Guessed wrongly.** The first try ended all sharing after one request, as torch's compiler leaves functions with random names in
vLLM's files. They are passed over.

**What is left.** vLLM runs no fixed prompt as a net under this, and that was not tried: its attention needs blocks and metadata
that only the scheduler makes. So a patch by an installed package that is no plug-in, outside the model's files, still needs a `model_id`.
