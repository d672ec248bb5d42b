# B1817: a lender's own pins had its put refused beside an empty node

**Found by** the simulator, with `--turn-back` (model-run).

**How it showed.** A put that did not fit beside the pins on its writer's lent disk was `UNAVAILABLE`, though a node had room.

**Cause.** A put that has chosen its writer's own disk makes room only there.

**Fix.** It does not choose that disk if the pins leave too little of it.

**Test.** `a_put_that_its_lenders_own_pins_keep_out_goes_to_a_node`.

**Cost.** One comparison for each of a lender's puts. It was not timed.
