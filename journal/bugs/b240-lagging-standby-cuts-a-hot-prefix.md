# B240: a standby that lagged cut a hot prefix short

**Found by** `a_hot_prefix_spreads_over_every_node`, once it was as strict as in 0.3.0 again (model-run). It is part of [B44](b44-weakened-tests.md).

**How it showed.** On a healthy cluster and a busy machine, `load_prefix` said `UNAVAILABLE` for a saved block, however long its timeout.

**Cause.** A hot block gains spares. A standby that held such an entry, and had not heard within 10 ms that it had committed, answered "later" for the key.
A prefix waits for such a block for only 50 ms from the start of its call.

**Fix.** A further copy leaves a hit true, so the standby gives the hit. It says that there may be other copies, so that the loss of those named is no miss.

**Tests.** On two cores of a loaded machine, the test above failed so in 3 of 36 runs without the fix, and in none of 72 with it. Also
`copies_that_shift_leave_a_hit_that_names_one_which_is_there_either_way`.

**Cost.** If every copy that such a standby names fails, a get is `UNAVAILABLE`, where it used to wait for the new copy.

**Left.** An entry that dropped or moved a copy still made it say "later". That was [B316](b316-drain-cuts-prefixes-at-a-standby.md), whose fix also ends the cost above.

**Guessed wrongly.** That this test failed because a node got no CPU. It was given an excuse for that, which did not cover this cause.
