# A chain of over 512 blocks was evicted from its middle

**Found by.** An independent test of operations (model-run) saw it once. It repeated while the fix of B135 was being tested.

**How it showed.** At a quota, a save of 2,600 blocks ended, and the next put evicted its block 511 or so. The 2,000 after it could not be reached.

**Cause.** A block that was chosen went after the next 512 that follow it, deepest first. In a longer chain the deepest of those is in the middle.

**Fix.** The choice follows the chain's newest branch on to its end, up to 16,384 blocks further, or to a pin.

**Test.** `a_chain_of_thousands_of_blocks_goes_tail_first`.

**Cost.** One choice may mark that many blocks, each once. The figures for eviction were not taken again.

**Guessed wrongly.** That the save had lost its protection. The loss came just after it ended.
