# A prompt's pinned head counted twice

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B173](b173-long-prompt-evicts-itself.md)'s fix.

**How it showed.** A prompt that went on from a pinned head was declined at 72% of its quota.

**Cause.** The head counted as a part of the chain, and among the pins.

**Fix.** The pinned ancestors on the nodes are given back to the chain's room.

**Test.** `a_chains_own_pinned_head_counts_once`.

**Left as it is.** Only the nearest 512 ancestors are seen, and none before a branch. A head beyond those still counts twice, which declines a tail sooner and evicts nothing.
