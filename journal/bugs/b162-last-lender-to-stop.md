# B162: the last lender to stop was the only witness

**Found by** an independent test of the second fixes of the witnesses (model-run).

**How it showed.** With no node, five lenders stopped over a lease apart, and all but the last returned. After a restart of the
masters the four's objects were hidden, and a plain `forget` dropped them.

**Cause.** Lenders' seats could shrink to one. A slow shutdown can't be told from a fleet that shrinks to one worker for good, so a plain floor of two or three seats
would only have moved the loss to that fleet.

**Fix.** A panel of three or more lenders shrinks no further than two, beside a blank seat. Both must then witness, so either ends a roll call, and neither fleet loses anything.

**Tests.** `after_a_slow_shutdown_any_one_lender_may_stay_away`, `a_fleet_that_has_shrunk_to_one_lender_keeps_its_objects_through_a_restart`, and the model, which fails with `BlankSeatAgrees`.

**Cost.** While one of those two is away, removes and puts of keys that have had a value fail, and after a restart all puts do, until it returns or is forgotten.
So the script's remove is still `UNAVAILABLE`. A tenant that never had three lenders is as in [B84](b84-two-witnesses.md).
