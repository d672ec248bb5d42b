# B1890: with `keep`, SGLang saved another prompt's state

**Found by** an independent test of the connectors (model-run). The fixes of B1214 and [B1697](b1697-a-repeated-prompt-is-not-saved-again.md) caused it, and no release has it.

**How it showed.** A prompt's save failed, SGLang evicted it, and it was computed again in chunks. Its next hit gave wrong tokens.

**Cause.** The adapter offered pages again as soon as they had slots on the host. On a GPU the copy into those slots ends later, so the save read what their last user had left.
The tests' stand-in for that copy was synchronous, which hid it.

**Fix.** A page whose copy is under way is not offered. SGLang offers it when the copy ends.

**Test.** `test_a_page_is_not_saved_again_before_its_copy_to_the_host_has_ended`, with a stand-in that ends late. No GPU has run it.

**Cost.** None.
