# B178: smaller puts starved a large one among small holes

**Found by** an independent test of the fixes of eviction (model-run).

**How it showed.** Beside a stream of 2 MB puts, one of 40 MB was `UNAVAILABLE` after 5 s and 5,860 moves.

**Cause.** The put had no claim, so the others took what each round cleared.

**Fix.** The windows are set aside for the put (B174), with all that comes free in them. Puts get the disks in the order in which they began to wait.

**Tests.** `smaller_puts_do_not_take_what_is_cleared_for_a_large_one`, `large_puts_with_two_copies_take_their_turns`, `a_put_that_gives_up_leaves_its_windows_to_others`.
The first two fail if no windows are set aside, the first if turns go in no order, and all three if a turn never ends.

**Cost.** Other puts that fit in no holes wait for it, unless another disk is free. A put that gives up keeps its windows for a second.
