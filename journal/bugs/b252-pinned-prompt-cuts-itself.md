# A long prompt that was saved with `pin` cut itself

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** Beside 100 pins at a limit of 300 records, 269 blocks were `SAVED` and 50 could be loaded.

**Cause.** [B173](b173-long-prompt-evicts-itself.md)'s fix counted no pins against a save that pins, on the guess that older ones would be lifted. But the largest go first.

**Fix.** Such a save counts the pinned records less its own. Of bytes it leaves the whole quarter that pins may hold.

**Test.** `a_pinned_chain_keeps_its_head_beside_smaller_pins`.

**Cost.** A pinned prompt is declined past about two thirds of the cache, even an empty one.
