# B2045: a lender's put that went to full nodes waited until its deadline

**Found by** an independent test of the fix of [B1977](b1977-a-lenders-put-is-declined-among-its-pins.md) (model-run), which caused it.

**How it showed.** Six of six such puts were `UNAVAILABLE` after 10 s. Before that fix they were `DECLINED` at once.

**Cause.** Each retry began at the writer's own disk again. That lost the put's place in the queue, and used up the search for room that the nodes then needed.

**Fix.** A put that waits remembers that its own disk has declined it.

**Tests.** `a_put_that_does_not_fit_among_its_lenders_own_pins_goes_to_a_node` now has full nodes too. `a_put_that_does_not_fit_among_the_pins_of_the_only_disk_is_answered` covers a cluster whose only node is a witness.

**Cost.** One more lookup in the queue for each of a lender's puts. It was not timed.
