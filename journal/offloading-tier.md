# A tier of vLLM's offloading

## The problem

llm-d recommends vLLM's own `OffloadingConnector`, and `--kv-offloading-size` beside kvkeep did not even start. A tier also inherits vLLM's copies to and from the GPU, which kvkeep's connector has never run.
A study's trial (model-written) was a plain `SecondaryTierManager` of 93 lines. It hit, but its keys were vLLM's block hashes and a `model_id`. Those know no weights, know an adapter by its path and an image by an id that the caller chooses.

## Options

| Option | Verdict |
|---|---|
| A plain tier, which stops at a weight update or a LoRA request | Not built. vLLM makes a tier only in the scheduler, so it can't see what the workers hold, nor a NaN or a lost cache |
| Give vLLM's offloading kvkeep's names in place of its block hashes, as the LMCache adapter does with its salt | Not built. Its events for host memory would then carry hashes that no router knows |
| **A subclass of the connector, with the same `Tracker` and `Inspector` as the direct one, and a note of the key of each chunk in host memory** | Chosen |

The subclass is named `OffloadingConnector` in `kvkeep.vllm`. `--kv-offloading-size` replaces a connector's name and keeps its module, which is why the start failed, and is now how the flag turns the tier on.

**The host cache is a third cache that can be stale.** `/reset_prefix_cache` leaves it alone by default, so vLLM by itself serves old weights' state from it. The first plan was to treat a load from it as foreign, and save nothing on top.
But nearly every load passes through it, so little would be saved. The rule now is that a request sees only chunks that have its own key, and only state that may be saved is copied there. Then every load is the request's own.
A stale chunk would hold its label for as long as requests touched it. So the first one that is met after a reset or a change of weights empties the host cache, which callers can't make happen more often than the operator does.

That rule leaves no room for other secondary tiers, whose chunks have no known key. They are refused.

**Where to look for NaNs.** In host memory the scan would not hold the GPU up, but a row's types are not known there, and a packed indexer would always look like a NaN. So the workers scan the blocks, as under LMCache.
That waits for the step, but only in steps that store, and by default those are prefills. A GPU has not measured it.

## Faults in vLLM's offloading that would have reached the cluster

| Fault | Guard |
|---|---|
| A chunk is stored if its last block is there. After a hit in vLLM's own cache, a window's first chunk lacks its first blocks, and a shorter hit needs them | Such a chunk gets no key |
| vLLM 0.32 stores all of the prompt of a request that ended without being aborted, computed or not (read, not run) | An ended request's limit is what it computed |
| A copy starts a step after it is planned, and the KV cache may be lost in between | A worker vouches for it only if the canary is alive when it ends |

## Wrong guesses

- Leaving out keys in `prepare_store` looked simplest, but vLLM asserts on which keys come back. Its own limit for each request does the job. That limit may only fall, since vLLM does not watch blocks beyond it for reuse.
- Capping a load at the last named chunk lost every hit of a windowed model under 0.32, which takes one more token off the cap.
- Cascading only new chunks, vLLM's default, would leave a gap for good after one failed save. The tier asks for every chunk of each request, and skips those that its lookup found.

## Not done

Recurrent layers: their states come through a hand-over in which the direct connector met several of vLLM's faults, and we had no time to check them here. A request's keep, prefetch hints, and the marker for which a decode server waits.

No GPU ran this. The tests replace the copy between the two memories with `memmove`, and all the rest is vLLM's own code.
