# B450: pinned prompts lose their heads

**Found by** an independent audit of 6b3d1a5 (model-run).

**How it showed.** A prompt's head is cached, and its last blocks are saved with `pin`. After a drain, a node's reboot or a restart of the
masters, a flood evicts the head. So do large puts, with no such event. The pinned tail stays, and nothing can load it.

**Cause.** A head inherited its tail's pin only in the policy's memory, and only when a search for victims walked the links between them.
A new copy and a loaded snapshot have no links, and clearing a stretch of a disk for a large put walks none.

**Fix.** The client names the blocks that lead to a pinned one, and they are pinned in the log. See [pins](../pins.md).

**Test.** `pinned_prompts_keep_their_heads_through_a_drain_a_failover_and_large_puts`, `the_blocks_that_lead_to_a_pin_are_pinned_head_first_and_end_no_other`
