# B2420: a save behind a removed block evicts the rest of its chain

Fixed. **Found by** the recorder of several groups (model-run), within one group. The fix of [B470](b470-stepped-save-loses-its-head.md) brought it in, so no release has it.

**How it showed.** One worker loaded a prompt's first two blocks, another removed the second to the fourth, and the first then saved the third and fourth. The twelve blocks
behind them, and their branches, missed from then on. They had been saved up to 19 s before, and nothing was short of room.

**Cause.** A missing block that a client counted on was entered among the recent evictions, and so was each declined block behind it. An object whose parent is
there is taken to have been committed just too late for its parent's eviction, and is evicted with all that follows it.

**Fix.** Such blocks are remembered apart. They decline saves as before, and only a real eviction takes what is stored behind it.

**Test.** `a_save_that_counts_on_a_removed_block_is_declined_and_evicts_nothing`, in which five of six blocks went without the fix.
