# Sharing across tensor parallelism

## The problem

llm-d prefills on one GPU and decodes on four, and the two shared nothing: an object was one rank's share, and the keys held each rank's shapes.

## What an object is

| Option | Verdict |
|---|---|
| Each server saves its own shares, and readers try every split | Not built. It costs a fleet of one size nothing, but each of four ranks would read all of a lone rank's object, and each lookup would ask for four chains |
| One object for each head | The study's trial. 32 heads would make 32 chains |
| **Up to eight parts** | Chosen. One, two, four and eight ranks share. A model of three heads has three parts, and other numbers of ranks get keys of their own |

**The cost.** With eight heads on one rank and 4 MiB a chunk, a save took 7.7 ms of its thread's CPU in parts, and 3.5 ms whole. The engine's step took 0.58 and 0.66 ms, since one thread saves all the parts (one run each, load average 110).
The masters hold as many blocks as for a server of eight ranks. We made it the default all the same: a fleet that misses has no sign of why, whereas this cost is off the engine's thread. `share_across_tp` turns it off.

A part is trusted to be certain heads only if the attention layer's own `QKVParallelLinear` says so, and its backend is one of four that keep a head's bytes at its index (read in vLLM 0.36; only the CPU's has run).
Quantised models are left out, since scales may be chosen for each rank, and no CPU can test that with several ranks.

## Identity in vLLM

The trial dropped the modules' facts. Comparing them at one rank and at two, for four architectures, showed about 25 attributes that differ, all whole numbers.

| Option | Verdict |
|---|---|
| Drop every whole number | All models would share, but a window's length would leave the net for named code |
| **Drop those of listed names, while they keep the value that they were built with** | Chosen. An unlisted one only keeps servers apart, and a later edit still counts |

Reading vLLM also showed that it turns `fuse_allreduce_rms` on by the number of ranks, on GPUs only. No test here could have found that, and there may be more such settings.
After a weight update the keys hold each rank's digest, so only equal servers share. The gauge says so.

## Identity in SGLang

SGLang's weights are known by the tensors in memory, which differ by rank. Hashing the checkpoint's files would have brought back all the races that vLLM's adapter must guard against, and servers that were updated would no longer share with fresh ones.
So each tensor is cut into 16 pieces that are the same at any parallelism, and the ranks' digests are merged. Every byte is still covered, and a conflict falls back to a key for that parallelism alone. Equal digests also show that head N is the same head.

Only the `page_head` layout keeps a head's bytes together. In the others a part is thousands of runs of 256 bytes, or a further copy on every load, so they are left out. Mooncake has the same condition.

## How near the answers are

SmolLM2-135M in bfloat16, eight prompts of 1,040 tokens, 16 tokens each, between one rank and three. These are the largest differences in log-probability from the loading server's own cold run.

| State from | Largest difference, by prompt | Answers that changed |
|---|---|---|
| kvkeep, saved at the other parallelism | 0.07 to 0.17 | 2 of 8 |
| vLLM's own cache | 0 to 0.10 | 1 of 8 |
| No cache, at the other parallelism | 0.08 to 0.16 | 1 of 8 |

So a hit across parallelism is not as near as the engine's own cache. It is about as near as the other server's own answer. In 32 bits the tests hold it within 0.001 (0.002 in SGLang), and swapped heads fail them.

Small random models were tried once each between one rank and two, in both directions, on a cache of two groups. All hit, with differences of up to 0.034 in bfloat16 and under 0.0001 in 32 bits.
In vLLM 0.32 they were Llama with LoRA, with 16 heads and with EAGLE, Qwen3-MoE, gpt-oss, DeepSeek V3, Mistral, LLaVA and Qwen2.5-VL (text prompts only). In SGLang 1.0.2 they were Gemma 3, Qwen3-MoE and DeepSeek V3.

Two missed at first, with the gauge saying that they shared. A lone vLLM worker runs in the scheduler's process, and had written `draft_vocab_size` into EAGLE's configuration. SGLang had a switch that is on only with several ranks.
A server can't see such a difference by itself, so the masters' list of key spaces is what shows one.
