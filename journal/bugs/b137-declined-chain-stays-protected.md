# A prompt whose tail was declined made the next one evict itself

**Found by.** An independent test of the core (model-run).

**How it showed.** On four full nodes, a prompt that grew by turns had 411 blocks stored, and none could be loaded.

**Cause.** The prompt before it had filled 90% of the cache. Its last stored block still expected the declined one after it, so eviction
passed over the whole chain until the save's deadline. Only the new prompt was left to evict.

**Fix.** A block that is declined or refused ends its parent's wait.

**Test.** `a_chain_whose_tail_was_declined_makes_way_at_once`. On real processes, 10 of 36 prompts lost their heads before, and none of 36
after.

**Cost.** None known.

**Left, or guessed wrongly.** The width of the stripe was suspected, and then the policy's liking for the older prompt. One run that passed
by chance nearly hid the bug.
