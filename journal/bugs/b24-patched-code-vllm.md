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

## Patches by installed packages (vLLM and SGLang)

**How it showed.** An installed package that is no plug-in replaced a kernel outside the model's files, and an unpatched server answered wrongly from that state.

**Fix.** An imported package that imports the engine counts by its files, whatever it does. Its code and the user's count wherever they are in the engine's files,
`torch.ops` or a kernel library, now also as classes and callable objects. And each imported file of the engine is compared with its source, which shows a changed
constant, or a function swapped for any other. The keys' version is raised, as 3 may hold such state.

**Tests.** `test_an_installed_packages_patch_changes_the_keys` in `test_vllm_weights.py` and `test_sglang_origin.py`. In `test_vllm_config.py`, from
`test_whatever_is_put_into_vllms_files_makes_another_key` to `test_vllms_own_late_imports_change_no_key`.

**Cost.** Once at the start, on a loaded machine: 4 to 5 s of CPU in each vLLM worker, and 12 s in each SGLang rank. Each later inspection takes 0.3 to 0.5 s. A program
that has imported a library built on the engine shares only with those that have too.

**Guessed wrongly.** That any package which the engine does not import is a stranger. NIXL's classes come from one, so a server with NIXL would have shared with no other.

**What is left.** A change that the user's own code makes under no such name, as with `torch.library`, or in a table. A script in tests/known_bugs shows it. No list can be
complete, and a fixed prompt would miss a patch that spares that prompt. It would still be a net, and it was not built. vLLM's dummy step does not run a real prompt,
so it would take a hand-made request through every kind of runner, rank and sibling connector.
