# B470: a prompt that is saved in steps loses its head

Fixed in three parts. The hold, the decline and the client's memory are in [whole subtrees](../whole-subtrees.md). **Found by** a test of pinned prompts (model-run), as a lead. 6b3d1a5 has it too.

**How it showed.** A quota of 6,000 blocks is full of lone keys that were never read. Three prompts of 1,000 blocks are saved side by side, 64 blocks to a call. Each ended with 936 blocks stored, and its first 64 gone.

**Cause.** The first guess was that the whole first step was valued too low. A story showed that one block goes first: the step's last. Each call ends its chain, and the policy took a last block
for a partial one and doomed it as it was saved, even with no evidence. That cut the chain, so the step's other blocks followed. A long chain's head also learned its worth only from the next 512 blocks.

**Fix.** The newest unread blocks, a 16th of each sample, go last whatever their class, and a block is worth as much as any in the whole chain after it. Last blocks are no longer doomed as they are saved.
The share is of the sample and not a time, so the search always has victims however fast the cache turns over.

It costs up to 0.8 points of hit rate. These are from `bench policy`, one run each, with 8,000 requests of the generated traffic:

| Percent of hits | Trace, 2,000 blocks | 9,139 | 30,000 | Chat, 2,000 | Chat, 10,000 | Mixed, 2,000 | Mixed, 10,000 |
|---|---|---|---|---|---|---|---|
| Before | 11.46 | 23.75 | 33.53 | 43.81 | 62.31 | 56.71 | 79.57 |
| **A 16th** | 11.26 | 23.23 | 33.34 | 43.21 | 62.28 | 55.92 | 79.57 |
| A first version, with a 32nd | 11.48 | 23.22 | 33.35 | 43.49 | 62.29 | 56.29 | 79.53 |
| The same, with an 8th | 10.82 | 23.16 | 33.48 | 42.78 | 62.27 | 55.82 | 79.50 |

The first version kept a few unread blocks for ever if all others had been read, which two stories of pins showed. So a new block must also be younger than half of the sample.

**What that left.** After a longer pause the prompt looks like any that has ended, and the policy may prefer older blocks to it. A larger share only moves that line, and costs more hits.

| Way | Why not |
|---|---|
| Keep every chain for a second after its last commit | A small cache can turn over in less, and the search for victims would then pass over nearly all of it. That was the [collapse](../room.md) under overload |
| Decline a block whose parent is gone | An engine that holds a prompt's head itself saves only the rest |
| Decline it unless the save has `skipped` or `beside` | Weighed by reading, and not built. Neither says whether the head is needed: one only spares hashing, and the other picks a rack. vLLM's sliding windows leave gaps on purpose. The head may also go after the last answer |
| Let a caller say that more of the chain will follow | It would close the rest, but needs a new argument in each client and adapter |

**Tests.** `prompts_that_are_saved_in_steps_load_whole`, `a_save_that_goes_on_from_an_evicted_block_is_declined_and_so_are_its_later_steps`, and in the simulator
`a_prompt_that_is_saved_in_steps_is_whole_or_declined`, whose last step comes 70 s late.
