# B2067: the chunks after a hidden NaN were saved (vLLM)

**Found by** an independent test of the fixes of B1987 and B1988 (model-run).

**How it showed.** With an FP8 cache and a first layer in 16 bits, one block held a stale NaN. Its chunk was dropped, but those computed from it were saved. A sound server filled the gap, loaded them all, and answered wrongly.

**Cause.** B1987's check looks only at a transfer's own blocks. B1988's was off unless the weights were quantised, and forgot a block that had left a sliding window.

**Fix.** B1988's check also runs for any KV cache type that the user has set. Its mark passes from a request's last block to its new ones.

**Test.** `test_no_chunk_is_saved_after_one_whose_nan_was_clipped`. [B2069](b2069-a-spoilt-block-left-the-window.md)'s has a window.

**Cost.** Those servers read their new 16-bit blocks once more, which was not timed. Other set-ups are as for [B1988](b1988-int8-hides-a-nan.md).
