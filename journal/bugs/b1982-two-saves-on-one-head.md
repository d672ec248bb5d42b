# B1982: a save lost its head once a quicker save on that head had ended

**Found by** an independent test of the core (model-run).

**How it showed.** Two saves built on one block. Once the quicker had committed, the head was evicted, and the slower was `SAVED` and never loaded.

**Cause.** A block has one note of the save that goes on from it, and any save's commit ended that.

**Fix.** The notes of up to eight earlier saves are kept beside the latest, and a commit ends only its own.

**Test.** `a_slow_save_keeps_its_head_after_a_quicker_one_on_that_head_has_ended`.

**Cost.** One more lookup for each save that goes on from a block.

**What failed (B2046).** The first fix kept a shared note until the later deadline, though both saves had ended. An independent test (model-run) showed that unread prompts then flushed a hot set, from 320 blocks to 0.
The test is `prompts_that_two_saves_have_built_on_outlast_no_hot_one_once_both_have_ended`.

In the next version a cancelled save held its head though a later one had ended (B2082). An abort now gives way to any other save. The test is `prompts_that_a_cancelled_save_built_on_outlast_no_hot_one_once_another_save_on_them_has_ended`.
