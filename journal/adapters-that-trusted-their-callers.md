# Adapters that trusted what they could not see

## The bugs

| Engine | What happened | Cause |
|---|---|---|
| transformers | After a hit, prompt lookup or an assistant model fed the prompt again. The output was wrong, and `save` stored it | `save` took the caller's word for which tokens a cache held |
| transformers | State computed with `adapter_names=["x"]` was loaded for `["b"]` | PEFT applies that argument through hooks, which exist only during the call |
| transformers | Two users with the same text and different images got the same output | The adapter never saw the images. A sentence in the docs was the only guard |
| SGLang | Pipeline stages of equal rank and size, but other layers, shared pages | The key had the number of layers, and not which |
| SGLang | Weights replaced under the same path and version were saved under the old keys | The key described the files at the start |
| LMCache | With one node of four dead, LMCache saw none of the keys | One unavailable key failed the lookup, and LMCache ignores every key of a failed lookup |
| Python client | A transposed array read back permuted | The buffer request accepted Fortran order. torch's lazily negated and conjugated views were taken by their memory too |

The tests missed them because each changed a fact that the adapter was already told, and checked for a miss. None compared a
call with its uncached output while varying how the model was called, and no SGLang server had run at all. Of the 35
transformers tests as they stood after the fix, 24 fail on the old adapter.

## transformers

| Option | Why not |
|---|---|
| Refuse a list of `generate` flags | Each release adds some. The new tests found chunked prefill, `use_cache=False`, masks, positions, embeddings and autocast beyond the three reported |
| A hook on `forward` alone | `generate` cuts the cached tokens off before `forward`, so a prompt that differs only inside the prefix can't be seen there. Nor can the call be run without the prefix any more |
| Raise from `forward`, and retry `generate` | A streamer has been given the prompt by then |
| Wrap `generate` and `forward`, and allow only inputs that are known to be harmless | Chosen |

The cache records the tokens that it was really fed, and the key space of the model at that moment. So `save` needs nothing
from its caller but the salt, and a misfit is a miss rather than an error wherever the whole prompt is at hand.

A write through `tensor.data` moves no counter. Sampling 16 values of each tensor missed partial edits, and SHA-256 at each
call is too slow, so the weights are summed on their device. For SmolLM2-135M in float32 on two threads of a busy machine,
the quick look takes 4.9 ms and the sum 61 ms. The sum therefore runs after the call, and before it only on a hit. First
token for 1,939 tokens, median of five: 4.46 s without kvkeep, 4.51 s on a miss and 0.32 s on a hit. The first two differ
by less than the noise.

Plain sums of short runs missed a swap of neighbouring rows, and a negated column, whose sign bits cancel in pairs. A random
factor for each word still missed the column. Folding the top bits in as well caught both, but took 191 ms. Summing a grid
both ways catches both with no temporary copy.

A wrong guess: that `DynamicCache.reset` empties a cache. In 5.17 it writes zeros and keeps the length, and 13 tests that
passed on 5.19 and 5.27 failed there.

## SGLang

Hashing the checkpoint again after `update_weights_from_disk` would cover one of five ways to update weights, and not even
a partial checkpoint. Hashing the tensors in memory covers all, and dummy or streamed weights too. It also reads only each
rank's own share. The price is a gather across ranks, since one rank's state depends on the others' weights. A gather is
safe only at the start, or within a control message that all ranks handle in one step. Pipeline stages don't, so they stop
sharing.

New keys are not enough. SGLang keeps its own cache through an update unless told to flush it, and pages computed on top
of those belong to neither set of weights. So saves wait for a flush.

A whole server does run on a CPU, with `--device cpu` but without SGLang's CPU engine: vLLM's CPU operators do the rotary
embedding, and Triton's interpreter the rest.

## What the engines get wrong without kvkeep

- SGLang's `torch_native` backend writes a sliding-window layer at the window pool's slots and reads it at the full
  pool's. The two agree only in a fresh pool, so the first sliding-window hit gave wrong tokens. The tests' launcher mends it.
- SGLang joins a request's `extra_key` and LoRA id without a separator, and serves old weights' state after an update
  without a flush.
- LMCache's vLLM connector leaves the LoRA adapter, prompt embeddings and the weights out of its keys, in its own memory too.
  No plug-in behind it can see them, so `kvkeep.lmcache.vllm` puts them in the salt.
