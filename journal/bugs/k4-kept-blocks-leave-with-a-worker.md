# K4: kept blocks left with their worker

**Found by** a model's reading of the code.

**How it showed.** In a story, ten blocks that lay on a lent disk were confirmed as kept beside a node with room for keeps. They then had no copy but the worker's.

**Cause.** Only a save with `keep` was sent to the nodes. Blocks that were stored already were kept where they lay.

**Fix.** A keep moves such blocks to the nodes, from the head on, as far as the nodes' limits allow. Its client is told to ask again until they are there, so a new primary takes that up too.
If a move keeps failing, or none makes progress for three seconds, the block is confirmed where it lies.

**Test.** `blocks_that_lay_on_a_lent_disk_are_on_a_node_when_their_keep_is_confirmed`, and the rest of `stories/keeps/copies.rs`.

**Cost.** Such a keep takes as long as the copy, which may evict as a put does. The worker then reads those blocks over the network.

**What is left.** Keeps that the nodes have no room for, or can't fetch, still leave with their worker. They are [tried again](b1976-a-keep-stays-on-a-lent-disk.md) when the disks change.
