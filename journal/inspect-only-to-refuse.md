# Inspect the user's code only to refuse

## The problem

The keys tried to prove what the user's code does. They followed its bytecode into all that it named, and asked for a `model_id` only where that led to a file, a clock or an
import. Each round found another way round ([B24](bugs/b24-patched-code-vllm.md)). The last one could not be closed: a worker extension's method wrote into a table of the model
runner and left no code behind. Two such servers had one key space, and the untouched one gave wrong tokens.

## The rule

Identity is the weights, the settings, the installed packages and `model_id`. Any sign of the user's own code ends sharing unless `model_id` is set. The detectors are
the old ones, and five plain signs were added: a worker extension, a worker or scheduler class, a plug-in that is not installed, a function given to `collective_rpc` or `apply_model`,
and SGLang's custom weight loaders.

## Options

| Option | Result |
|---|---|
| The rule, with no fingerprint under a `model_id` | Built: "Refuse to share with the user's code unless model_id names it, and follow none of it". `adapter/` lost 96 lines. But 7 of 28 tests of patched models in transformers then loaded 384 tokens of another model's state. Their `model_id` was equal, and a helper, a global, a class attribute, a closure or a package's setting was not |
| The rule, with the bytecode and the values that it names kept as a net | **Chosen.** Those 7 miss again. The proof is what went: the lists of pure modules, impure built-ins and readers, and the search for operators written in Python |
| A second option that names only the code | Safe, and the net could go. But `model_id` alone would no longer be enough, and users would have two names to keep |
| Refuse all of the user's code | Trainers that update weights through an extension could never share |

Why the first lost: people set `model_id` for other reasons, such as weights in object storage. The manual told them that their patches were covered. The 7 cases were misses in
6b3d1a5, and would have become wrong tokens at an upgrade. So the guess of 600 lines saved was wrong. Most of those lines are detectors, which the rule needs. With the net, the new signs
and the fixes below, the adapters grew by 97 lines.

**Cost.** More servers need a `model_id`, among them all that use `--trust-remote-code` for a configuration class. Each says so once in its log.

**Guessed wrongly.** The first try noted an extension in the scheduler's facts, which are read once. That server shared with no other, but kept one secret for life, so it could
load its own state from before a call. It is now in the workers' facts, which get a new secret after each call.

## What no inspection can see

**B24.** Code that gives no sign, such as a script that writes a value into a library, or two servers that run different code under one
`model_id`. Two servers can agree on all that is inspected and on any prompt that is tried, and still differ on the next. To tell that state from the right one, it must be computed
on an untouched server, which is a miss. [Two prototypes](bugs/b24-patched-code-vllm.md#what-is-left) of a fixed prompt saw nothing that the lists miss. The only stricter default is to
treat every `vllm.LLM` and every transformers script as unnamed code. They would all set a `model_id` once, and be exactly where they are now.

**B76.** Another thread changes a list, a closure or a layer's class and restores it between two looks, in the prompt's pass and again in the one that `save` makes. Every look sees an
untouched model, so there is no sign to refuse on. The only stricter default is to save nothing beside a running thread, and then a threaded server always misses. The second pass
stays, as it turns [all the other cases](bugs/b76-changes-inside-generate.md) into misses.

Both are in docs/limits.md.

### A model's review

**B24: refuted in part, and that part is fixed.** The argument's example was a program that holds the engine in its own process and writes to the model runner. But that is a sign, which the
adapter already read for another purpose, and a `vllm.LLM` gives it only with `VLLM_ENABLE_V1_MULTIPROCESSING=0` or an external launcher. Nor does a `model_id` leave such a program where it was: it parts it
from the untouched servers, which have none. Such a program gave a plain `vllm serve` wrong tokens, and now needs a name. The test is `test_a_program_that_can_reach_into_its_workers_…` in `test_vllm_fleet.py`.
The rest stands. Nothing can check what a `model_id` claims.

**B76: no look can see it, but it could be prevented.** Two trials on Python 3.12, neither with a whole model:

| Way | Result | Why it is not built |
|---|---|---|
| An audit hook | It heard both assignments to a layer's `__class__` | It can never be removed, and hears nothing of lists or closures |
| `sys.monitoring` holds every other thread at its next instruction during the second pass | A list that another thread kept flipping changed within 30 of 30 passes, and within none of 30 when threads were held | Each save would stop the whole program for a prefill, and a held thread may own a lock that the pass needs. Python 3.11 lacks it |

The second was [built later, and undone](bugs/b76-changes-inside-generate.md).

**False signs.** A walk of the module classes that can be imported on a CPU found none: 2,159 of vLLM 0.36's, 1,711 of SGLang's, and 7,912 of transformers' and PEFT's. Nor did the search for patches with those files imported.
It built no model, and 466, 29 and 6 files could not be imported.

## Splits in a fleet

| Split | Cause | Fix |
|---|---|---|
| Equal AWQ or GPTQ servers | vLLM makes its list of quantised layers from a set | The order of any list of names in a `QuantizationConfig` is left out. A search found the same in transformers' quantisers, which get the same rule |
| `vllm serve` against `--headless` or `LLM`, and hosts' variables | The launcher writes a variable | 37 more variables are harmless. DeepEP's two that choose a data type and a reduction still count |
| `HF_HUB_OFFLINE` | A library copies it into a global, which a function names | A global with the name of one of the Hub's harmless variables is left out ([B502](bugs/b502-globals-named-like-variables.md)) |
| `HF_HUB_OFFLINE`, for a model from the Hub | vLLM then reads the cache as a local folder, which was known by its files and not its commit | It is known by its commit if each file has the hash that the cache lists for that commit ([B501](bugs/b501-snapshot-with-other-weights-vllm.md)). Trusting the path alone would have let an edited file through. An offline server of SmolLM2 then loaded what an online one had saved |
| Data parallelism over experts | Each layer holds its share of the width | That attribute is left out |

A list that is made from a set can't be told from its value, so the general guard is `python -m kvkeep.qualify`, which starts two processes and names the fact that differs.

**Declaring a fact harmless.** The list is itself in the keys. Otherwise one server's wrong declaration would give its state to servers that never made it. The cost is one cold start.

## The pause for an inspection

An inspection of 32 tiny layers took 0.35 s of CPU, three quarters of it in the search of vLLM's files for patches. A quick test for plain functions cut the calls from 3.2 to 2.1 million,
with no gain that could be measured on a loaded machine, and was dropped. Instead the search is kept until the next import, if nothing but vLLM's own code can run: no `model_id`, no sign, no package
built on vLLM, and no program that holds the engine. Any other server still pays in full.

| A request of 8 tokens, vLLM 0.36 on a loaded machine, three alternating starts with three requests each | Plain | After a reset |
|---|---|---|
| 6b3d1a5 | 0.05 to 0.07 s | 0.42 to 0.63 s |
| With the search kept | 0.05 to 0.07 s | 0.16 to 0.19 s |

What is left reads the modules and the weights, which a call can change. The first search, at SGLang's start, listed the engine's files 81 times. Listing them once took it from 9.6 to 10.5 s of CPU to
6.9 to 8.5 s, in three alternating runs.

## Qualifying a release

The places are read from the adapter's source, since a list by hand would fall behind. That finds a name that is gone, but not one that has moved to another class or changed its meaning.

A fixed tolerance for log-probabilities fits no two models and data types. So the three prompts end in the same four tokens, and one's answer shows what wrong state would do to another's.
A hit must move the answer by less than 15% of that.

| Server, on a CPU in bfloat16 | A hit | Wrong state |
|---|---|---|
| SmolLM2-135M-Instruct, compiled, vLLM 0.32 | 0.0000 | 0.30 |
| A tiny Llama, vLLM 0.36 | 0.0000 | 0.74 |
| The same, with each load given its first block's state throughout | 0.51 | 0.74 |

No GPU has run it, where a hit rounds differently. The 15% is a guess until one has.
