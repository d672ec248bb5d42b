# B2081: prompts that several workers saved at once outlasted hot ones

**Found by** an independent test of the core (model-run). 0.4.0 has it too.

**How it showed.** Three or more workers saved each new prompt at once, with their own endings. A hot set went from 320 blocks to 0. The cache had to turn over within the calls' timeout.

**Cause.** Eviction passes over a block that is stored before its parent, until the parent adopts it or its deadline comes. Two kinds of block were never adopted:

- Only the last child of each parent was remembered.
- A run adopted only the child of its last block. Here the first worker's run held the shared head and its own ending, so the other endings branched off in its middle.

**Fix.** Up to 64 keys are remembered for each parent, and a run adopts the children of all of its blocks. With 4 and with 8 workers, all 320 hot blocks then stayed.

**What failed.** The first cause was found by reading. Its fix passed a story, and the real processes still went from 320 to 0.

**Test.** `prompts_whose_endings_were_stored_before_their_head_outlast_no_hot_one_once_that_is_stored`.

**Cost.** While any block waits for its parent, a put costs one lookup in a small table for each of its blocks. If over 32 runs wait for one parent, the oldest are passed over until their deadlines, as before.

That bound was not seen to cost a hit. With 100 and with 150 workers, and the hot set read after each prompt, all 320 blocks stayed.
With 100 workers and a read after every 30 prompts it was lost, but the cache then turns over five times between reads, and that run had no control.
