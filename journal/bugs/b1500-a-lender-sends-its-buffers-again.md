# B1500: a lender's keeps went to its own disk while the nodes had room

**Found by** an independent test of the core (model-run).

**How it showed.** A lending worker passed every buffer of a kept conversation at each turn. From half of the limit on, new turns went to its own disk, and left with it.

**Cause.** The test for room on the nodes counted the request's kept blocks a second time.

**Fix.** It counts only the blocks that have no pin yet.

**Test.** `a_lender_that_sends_every_buffer_again_keeps_its_new_blocks_on_the_nodes`.

**Cost.** None.
