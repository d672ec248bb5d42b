# Sharing across tensor parallelism and groups, in the engines

## The problem

llm-d prefills on one GPU and decodes on four, and the two shared nothing: an object was one rank's share, and the keys held each rank's shapes.

## What an object is

| Option | Verdict |
|---|---|
| Each server saves its own shares, and readers try every split | Not built. It costs a fleet of one size nothing, but each of four ranks would read all of a lone rank's object, and each lookup would ask for four chains |
| One object for each head | The study's trial. 32 heads would make 32 chains |
| **Up to eight parts** | Chosen. One, two, four and eight ranks share. A model of three heads has three parts, and other numbers of ranks get keys of their own |

**The cost.** With eight heads on one rank and 4 MiB a chunk, a save took 7.7 ms of its thread's CPU in parts, and 3.5 ms whole. The engine's step took 0.58 and 0.66 ms, since one thread saves all the parts (one run each, load average 110).
The masters hold as many blocks as for a server of eight ranks. We made it the default all the same: a fleet that misses has no sign of why, whereas this cost is off the engine's thread. `share_across_tp` turns it off, and keeps the keys of 0.5.0.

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

@@SURVEY

## Groups

vLLM's scheduler chooses once for a request, by its first chain, and names the group in each load and save. Each group has outages of its own. A prefill's marker goes to both the source and the target, since a decode server may choose either during a move.

SGLang's ranks can't talk within a call, and are given only a prompt's new pages.

| Option | Verdict |
|---|---|
| A hash of each key, or of the first | The study of groups lost up to 40% of the hits to the one, and put one system prompt's traffic in one group by the other |
| Follow the longest match, and never move | Ranks agree, but all conversations behind one system prompt stay in one group |
| Move by having SGLang offer the prompt again | It needs SGLang 1.0's agreement on failed saves, and a copy on the host |
| **Choose by the first rank's keys, and copy one's own earlier pages** | Chosen. A late rank follows an early one, and the same copy mends a disagreement at the next save |

Ranks can still disagree for one save, if a group answers only some of them. That costs a miss. A stage can't compute another's keys, so pipeline stages choose apart.

## Settings that split the keys

Of the 17 that the study found, ten no longer do: two load formats, a KV cache's type that is the model's own, and seven variables. A load format counts as the default only if the folder leaves the loaders no choice of files, since `auto` prefers Mistral's files and Run:ai's streamer reads no index.
`--enforce-eager` still splits them. It changes kernels, and one of the CPU's is known to be wrong.
