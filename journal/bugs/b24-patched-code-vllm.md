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

## Kernels, tables and helpers (all adapters)

**How it showed.** The user's code registered another kernel for `aten::embedding` with `torch.library`, and an unpatched server answered wrongly from that state. transformers
did the same if the kernel came after its fixed prompt.

**Fix.** `kernels.py` asks torch's dispatcher where each kernel was registered. One that replaces another, or serves an operator of torch's or the engine's, counts by its
package. The dispatcher does not give the function back, so one from the user's files needs a `model_id`. So does one that came through `torch.library.impl`, which hides its caller,
and a patch that calls an operator written in Python. The keys now also cover the kernels of a `custom_op`, code in the engine's tables and in `torch._C._nn`, the classes and patched methods of a layer's
helpers, and the engine's own Python files. A torch function or dispatch mode counts as a hook. The keys' version is 5.

**Tests.** In `test_vllm_config.py`, from `test_an_edit_of_vllms_own_files_makes_another_key` to `test_a_layers_helper_counts_by_its_code`, and
`test_a_kernel_that_is_registered_after_the_first_call_is_not_saved` in `test_transformers_generate.py`.

**Guessed wrongly.** That every table matters. An independent test (model-run) found that a reasoning parser's plug-in ended all sharing (B263). Tables in the files that handle text, sampling
and transfers are now left out. The test is `test_a_parser_of_ones_own_changes_no_key`.

**Cost.** A tenth of a second at each inspection of a server, for 3,839 operators. transformers asks only about those with kernels in Python.

## The model runner (vLLM and SGLang)

The user's code could also replace a method of one object within the runner, such as a buffer of its inputs. The keys now cover the user's code and classes in the objects that
the runner leads to, but for sampling, drafts and connectors. The test is `test_a_patch_within_the_model_runner_changes_the_keys` in `test_vllm_weights.py`.

An independent test of that fix (model-run) found three forms that it missed (B266): a `Mock` around the user's function, a method with `kwargs` in its name, which passed for a
setting, and an object of the user's that is no subclass of the engine's. All count now. The test is `test_the_users_code_in_the_runner_counts_in_any_form` in `test_vllm_config.py`.

## What is left

A change that leaves none of the user's code behind, in a place that the engine itself fills as it runs: another of torch's functions as a layer's kernel, say, or a value in a table.
A script in tests/known_bugs shows it. No list can be complete, and a fixed prompt would miss a patch that spares that prompt.

Such a prompt would still be a net, so a prototype ran one on vLLM, through a second scheduler with no connector. On 0.32 its result repeated, and showed a patch. It was not kept:

- It is safe only before the first request. Run later, it wrote over blocks in vLLM's own cache, and the next answer was wrong. So it can't see a patch that a call makes, as the script's is.
  A request through the real scheduler could, but would take the user's blocks, count in the metrics, and make a reset of the prefix cache fail while it runs.
- Each step needs metadata for every connector in the workers, which only those connectors can make, and they are still being built at that time.
- A step that fails ends the engine. The prototype already broke on 0.36, whose outputs differ, and GPUs, pipeline stages and data parallelism could not be tried.

A probe at the start alone remains possible, and none was tried on SGLang.
