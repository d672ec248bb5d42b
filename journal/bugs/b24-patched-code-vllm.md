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

## A layer's kernel (vLLM)

**How it showed.** A call gave a layer another of torch's functions as its kernel, which left none of the user's code behind. An untouched server answered wrongly from that state.

**Fix.** vLLM picks some kernels only as it runs, so they could not be in the keys. They now follow the rule for tables: a change counts unless only steps can have made it. That covers all
that a module, its attention backend or its quantiser holds and that can be called, by name and plain arguments. The test is `test_another_kernel_for_a_layer_changes_the_keys` in `test_vllm_weights.py`.

**Cost.** 1 to 2 ms at each look, for models of a few layers. No step changed any kernel in six families of models, and on 0.32 neither did a reload or a sleep in those that were tried.

## What is left

A change that leaves none of the user's code behind, in a place that the engine itself fills as it runs: a value in the model runner, say, or in SGLang a layer's kernel.
A worker extension could make one. [Since the rule](../inspect-only-to-refuse.md) such a server needs a `model_id`, and the test is
`test_a_worker_extension_ends_sharing_unless_it_is_named` in `test_vllm_fleet.py`.

**No check can end this.** No list is complete, and a server that is checked on some prompts can be patched to differ only on others. Its state for such a prompt could be told from the right one only by
computing it on an untouched server, which is a miss.

A fixed prompt would still be a net under the lists. Two prototypes ran one on vLLM, and neither was kept. None was tried on SGLang.

**Through a second scheduler with no connector.** On 0.32 its result repeated, and showed a patch. But run after the first request, it wrote over blocks in vLLM's own cache, and the next answer was wrong.
Each step also needs metadata that only the workers' connectors can make, and it broke on 0.36. A request through the real scheduler would take the user's blocks, and make a reset of the prefix cache fail while it runs.

**Through the worker's own dummy step,** which needs no blocks. It fed 16 fixed tokens, and took each attention layer's inputs and the model's output. That took 10 ms and repeated to the last bit
after other requests, with Llama on both releases, and gpt-oss, Qwen3-Next and DeepSeek on 0.32. Later answers were unchanged. Three patches each changed Llama's answer to a prompt of 700 tokens:

| Patch | How far the probe's state moved | The lists |
|---|---|---|
| Another kernel for an activation | By 1.4 times its size | See it, since the fix above |
| A narrower window of attention | Not at all: a dummy step runs no attention | See it |
| Positions capped at 255 | Not at all | See it, unless it is a value in the runner, as the script's is |

So it showed nothing that the lists miss, and it never reached DeepSeek's attention. By reading it also has costs: with data parallelism a dummy step waits for the other engines' steps, which
an idle one never takes, and the LMCache connector has no client with which to read the note. A step that fails on a GPU ends the engine, and none could be tried there.
