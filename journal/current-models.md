# DeepSeek V4, ring buffers and context parallelism

## The problem

The docs said that both adapters refuse DeepSeek V4, and vLLM's refused context parallelism. No GPU was at hand.

## What each turned out to need

| Case | Finding | Tested by |
|---|---|---|
| V4 in vLLM | **The guess that it was refused was wrong.** Its compressors' states are sliding windows. Ring buffers came with V4.1 | The real model on a CPU, in bfloat16, since FP8 weights need AMX |
| Ring buffers (V4.1, GLM 5 Next) | A ring holds tokens that await compression. A block's end has none, so vLLM's own cache leaves it out, and so does kvkeep | V4.1's real cache layer, added to a Llama. It found that lookups numbered the groups wrongly |
| Decode context parallelism | Each rank holds a share of every block's tokens, so latents are no longer equal among ranks. Storing them once would give wrong tokens | Two real ranks with vLLM's own slot mapping, and the test's attention in torch |
| Prefill context parallelism | Each rank gets its own blocks back. Equal ones are stored more than once | Only the keys |
| V4 in SGLang | Its main pool only numbers the pages. The first pool with bytes now stands for it in lookups | SGLang's own pools and controller, with every byte compared |

Once, outside CI, two V4 servers of different sizes shared 2,816 tokens, with log-probabilities equal to the last bit. At that length the indexer has to choose among keys.

All but the first row need `"experimental": true` until `scripts/test-gpu` has run them.

**Replayed windows stay refused.** By default V4.1 rebuilds or skips its windows, which SGLang's help calls not numerically equivalent to a full prefill.
What is computed on top of that is not what its tokens name. The refusal gives the flag that turns replay off.

## V4's windows

The connector saved each window at every chunk, so that a prompt can resume anywhere. By vLLM's cache specs, for 30 layers of each ratio, a chunk of 256 tokens has 1.4 MB of compressed
attention and 23 MB of windows, mostly the 32-bit state of the compressors. That would undo what the model was designed for.

| Windows are saved | Bytes for a prompt of 128,000 tokens, computed | A prompt that branches |
|---|---|---|
| At every chunk | 12.0 GB | Resumes there |
| At the prompt's end, and where it left another | 0.75 GB | The first recomputes all. Later ones resume there |
| **The same, and every 16th chunk** | 1.45 GB | The first recomputes under 4,096 tokens |

Chunks that end within an answer keep their windows, since nobody knows which is the last. Models that compress nothing are saved as before.

## A trap

Triton's interpreter copies its own globals into a kernel's module at the first run. In an engine within the test's process that changes the key space once, so those tests begin with a warm-up.
