# How the vLLM connector stays right and keeps the engine moving

## The problem

With a synchronous load, vLLM runs the step even when the load has failed, and discards the result afterwards. A connector that
saves during that step stores state computed from garbage under a good key. A throwaway file-backed connector showed it: every later
hit gave garbage. Two other ways to save wrong bytes are reading blocks that were handed to another request after a preemption, and
saving the state of speculative tokens that were then rejected.

## Options

These were weighed by reading vLLM's scheduler; only the chosen ones were built.

**Loads.** Loading layer by layer inside the step hides the transfer behind compute. But it needs piecewise CUDA graphs, stalls the
whole batch on one slow node, and needs every rank to learn of any rank's failure before it saves. With asynchronous loads vLLM parks
the request and cuts it back to its first bad block before it runs, so there is no bad state to save. We load only that way. The price
is a few scheduler steps for each hit.

**Saves.** Copying blocks inside the step blocks it. Saving when the request ends, with vLLM's delayed free, shares nothing during a
long answer and nothing from before a preemption. We save each chunk in the step that completes it, and take a reference on its blocks
in vLLM's pool until every worker has reported. Half of the pool bounds the queue.

**The failure policy.** vLLM's default turns a miss between lookup and load into a failed request. A warning would leave that default
in force, and refusing to start would make every user learn a flag. The scheduler reads the policy after it makes the connector, so the
connector sets it and says so. The fault tests run without the flag, and would catch a vLLM that reads it earlier.

**vLLM's tiering interface** would have done the GPU copies for us, but refuses to run on a CPU, so CI could not have tested it.

## Parked requests can deadlock vLLM

One run of the preemption test hung. With random prompts on a Gemma 3 shape and 80 blocks, three servers of three hung, after 7, 21
and 43 rounds of 32 requests. Each had three finished loads parked, nothing running, and too few free blocks for the first of them.

vLLM sets blocks aside for parked requests, but admits a new one if only its loaded part fits. And it compares a sliding window's
limit with the length of a block table that is mostly placeholders, so for those layers it sets nothing aside. The code is the same
in 0.32 and 0.36, and nothing in it is particular to this connector.

| Option | Verdict |
|---|---|
| Recompute when the cache is tight | Loses hits just when the server is busiest. Not built |
| One load at a time | A short load waits behind a long one. Not built |
| **Wait until the peak needs of all parked requests fit the whole pool** | Running requests and saves give their blocks back, so only parked ones count. It acts only where a request could hardly have run |

The same three servers then ran 134 rounds with no hang. The test now has prompts that are sized to cause it.

## What a miss costs

Whole times to first token gave 0.97 to 1.12 of a server without kvkeep, and looked like a cost of some percent. They can't show
one. On a virtual machine with pinned, idle cores, one server's prefill swings between 0.63 and 1.3 s, and two identical
servers' medians differ by 3 to 11%. So the steps were timed inside the engine: SmolLM2-135M, 1,939 tokens, a prefill of about 1 s,
and the cluster over TLS on other cores. These are medians, in ms.

| Added by kvkeep | With cores to spare | Engine held to its 4 cores |
|---|---|---|
| Naming the chunks | 0.5 | 0.4 |
| The marker's lookup, the match and planning the saves | 2.5 | 2.0 |
| From the end of the step to the answer, while the saves run | 0.5 | 2.5 |
| All that lies outside the forward pass | 3.8 | 6.8 |

No extra scheduler step was taken in 29 of 30 requests. On 4 cores the saves also slow the step's last 3 ms to 5.

The marker's lookup takes 0.8 ms, and was once sent beside the match. But if the prefill server's saves ended between the two
answers, the decode server saw neither blocks nor marker. So it comes first.

## Against Mooncake

Without local caches a chat turn first loaded in 0.51 of the time of vLLM's Mooncake connector. Mooncake had its default of
four connections to each node. With one it is 17% faster, and the ratio is 0.62. Both then fill the link, and the lead is that of
compression.

Its hot cache saves nothing in that benchmark, even at 2 GiB a server. It keeps an object only if that is read into one buffer:
of four reads, its node sent the first alone with one buffer, and all four with 30. vLLM's CPU backend has a buffer for each layer.

## Tests that depended on speed

- vLLM 0.36 ignores all connectors once a load has failed, so one failed NIXL read looks like two connectors that loaded nothing.
  That happened once, and never again in 14 runs, 920 reconnections and about 6,000 first contacts of bare NIXL agents. The first
  handshake has a fixed limit of 5 s, so the test now connects first, counts afterwards, and ends by forcing the failure.
- Linux shares cores among sessions before it looks at niceness. With a session for each engine, all the clusters together had
  one engine's share, and held elections under load.
- A link of 1 MB/s was slower than recomputing only on a fast machine. The prompt's state now outlasts the longest deadline.

## Traps found in the source

- After a load that fails at its first block, vLLM asks for a match again. Answering the same would loop for ever, so a request gets
  one load between preemptions.
- A local hit can end inside a chunk. Other requests may be reading those blocks, so that part of the object is loaded and thrown away.
- Under speculative decoding, `get_finished` comes before the draft model has written its layers, and `wait_for_save` after. Saves
  start in the latter, or at the next step if vLLM skips it.
- `MultiConnector` forwards one start-up handshake, and NIXL needs it. Workers describe themselves in an ordinary step's report.
- If another process takes its port while it starts, vLLM reports a complete start and serves nothing. The tests claim their ports as
  `kvkeep up` does.

## Latent attention beside linear attention

vLLM says how many ranks hold the same bytes, as the common divisor over all layers. One recurrent layer makes that 1, so Kimi Linear's latents
would be stored eight times on eight ranks. The connector now counts replicas for each KV cache group, from the same declarations. On two ranks, two chunks
take 8 objects where they took 10. vLLM has no CPU path for Kimi's linear layers, so the test declares Qwen3-Next's single KV head as replicated, which it is.

vLLM declares nothing for ordinary attention with fewer KV heads than ranks, though the docs had said that it was stored once. Inferring it from the model's
configuration was not built: layers may differ, and a wrong guess would give one rank another's heads.
