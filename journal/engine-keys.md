# How an adapter knows whose weights it serves

## The problem

The engines' block hashes cover tokens and little else: not the weights, the data type or the rank. float16 and bfloat16
blocks have the same length, and so do those of a model and its fine-tune. No checksum or length check notices, and the model
goes on to write fluent nonsense. `tests/engines/test_vllm_identity.py` changes one such thing at a time.

## Options

| Identity | Cost | Why not, or where |
|---|---|---|
| The model's name | None | A folder is overwritten and a branch moves |
| A name that the operator must set | None | Right only until someone forgets. Kept as `model_id`, for LMCache and object storage, where nothing else can be seen |
| File sizes and times | Small | Differs between hosts with the same weights, so they would share nothing |
| Headers and samples of each file | Small | A fine-tune of a few tensors keeps the header and could miss the samples |
| The Hub commit | None | Chosen for Hub models |
| SHA-256 of the files | One more read at each start | Chosen for local paths |
| SHA-256 of the tensors | A copy off the GPU | Chosen for transformers and SGLang, and for vLLM once its weights have changed |

Only the three that were chosen, and `model_id`, were built.

## What files don't prove

A digest of files describes the engine's memory only if they haven't changed since it read them. So files whose change time is
after the engine's start are refused. This is the one check that uses a clock, and it is a guard on top of the digest.

Weights also change while an engine runs. The first adapters moved to a random key space on the signals that they knew of, so a
pause ended all sharing, and an update with another signal was saved under the old keys. Now every call to the workers that is not
known to be harmless is followed by a look at the tensors. [SGLang](adapters-that-trusted-their-callers.md#sglang) hashes them.
vLLM sums them on their device, and hashes them only if the sum has changed, so an unchanged server keeps its checkpoint's keys.

vLLM's block hashes know a LoRA adapter by its path, and an image by an id that the caller may choose. So the connector makes its
own chain, from the files as each worker read them and from the tensors that the encoder is given. vLLM's own caches still go by
those labels, so state that is computed on top of a label with two meanings is not saved.

## Keys that list what is harmless

Twice the keys were mended by adding the settings that had been found to matter, and twice more were found. Each of these was
reproduced on the real engine, with the adapters of 0.2.0:

| Two engines differed in | And shared |
|---|---|
| vLLM's `--lora-target-modules` | 1,024 tokens |
| Their checkpoints, under one `model_id`, with a `chmod` during the start | 1,024 tokens |
| `-tp 2` against `-pp 2`, through LMCache | Its chunks, which have the same keys and size |
| SGLang's `--forward-hooks` | The whole prompt |
| Weights under `quantize_dynamic`; FourierFT's `scaling`; a tensor, array, string, object or closure that a module holds; a patched class | 384 tokens each |

So one walk, `adapter/facts.py`, now takes everything, and each adapter lists what is harmless. A mistake in a list of that kind
costs a miss, unless the list is too wide. The tests spell out what its patterns match (`tests/engines/left_out/`). Reading that
showed `*_LOG_*` catching a fused logarithm kernel, and `*MOONCAKE_*` a data type.

| Option | Why not |
|---|---|
| vLLM's `compute_hash` | It lists what changes the compiled graph, so it holds batch sizes, and is again a list of what matters |
| Leaving out whole groups of SGLang's arguments | `forward_hooks` is filed under observability |
| All of `os.environ` | No two pods would share. It takes the engine's and the kernel libraries' prefixes, and the names that the engine declares |
| The same deep walk of a server's modules as of transformers' | They hold streams, communicators and caches, and no GPU was at hand to list them all. A server builds them from what is in the key already, so there it takes classes, hooks, foreign functions and plain settings |
| Hashing a hook's code and closure | It can read anything at any time. A server with one gets a random key space |
| Refusing to start such a server | The engine would suffer for having a cache |

Wrong guesses, all found by comparing two real servers with `KVKEEP_EXPLAIN_KEYS`: that modules don't change as they run (SGLang
picks each kernel at its first call, and PEFT swaps a method during `generate`), and that they hold no path (vLLM 0.36 keeps the
model's). The walk also took a generator for an object without state, since it has no attributes.

The quick look at a transformers model of 30 layers takes 11 ms of CPU, on a loaded machine.

**Files that were touched.** A change time can't tell `chmod` from `cp -p`, and neither can a modification time. Hashing every
server's tensors would need no clock, but expert-parallel replicas would stop sharing. So only a server whose files were touched
does that. CPU kernels hide their weights, so there it shares with no one. Not built: hashing the files before vLLM reads them as
well as after, which would let it share with all. The connector is made too late for that.

**Causality** has many switches, so transformers also tries the model: one token, followed by two different tails. Its values moved
by 141% in a bidirectional model, and by up to 10% under `quantize_dynamic`, which scales all tokens' activations together. The limit is 25%.
A small random BERT stays under that, so the layers' own `is_causal` is read too.

**LMCache in bfloat16.** Its tests had moved to float32 because rounding depends on where a prefill step starts, and a hit moved
that. With steps of one chunk it doesn't, so they run in bfloat16 again and compare to the last bit.

Once, outside CI, two compiled vLLM servers on the CPU shared, one with a cold compiler cache and one with a warm.
So did a server with two data-parallel replicas and one without. SGLang's replicas were not tried.

**Not checked:** any of this on a GPU. A module that keeps a process's own value in a plain attribute would stop sharing there.
`KVKEEP_EXPLAIN_KEYS` shows it, and the cure is one name in `harmless.py`.

## Settings that split the keys

Of the 17 that the study found, ten no longer do: two load formats, a KV cache's type that is the model's own, and seven variables. A load format counts as the default only if the folder leaves the loaders no choice of files, since `auto` prefers Mistral's files and Run:ai's streamer reads no index.
`--enforce-eager` still splits them. It changes kernels, and one of the CPU's is known to be wrong.
