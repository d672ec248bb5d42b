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
