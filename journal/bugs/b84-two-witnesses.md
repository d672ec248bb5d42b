# B84: one dead disk cost the whole cache

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** Five nodes were stopped over a lease apart, and one of the last two did not return. Everything was hidden, and `forget`
dropped it. One node with two drives, of which one failed at a reboot, showed the same.

**Cause.** A dormant witness lost its seat, so any panel shrank to two, and a roll call needs both of two.

**Fix.** Nodes that are away keep their seats if fewer than three hosts would be left. Test: `after_a_slow_shutdown_any_one_host_may_stay_dead`.
At first a draining node then gave up its seat beside one that was away, which left no majority up. It now stays
(`a_draining_node_does_not_leave_its_seat_to_one_that_is_away`).

**Cost.** Of three nodes, removes now need two, also when the others died one after the other, until an operator forgets one. No rule gives both:
if C alone may witness a removal, then A and B together must not end a roll call. Lost objects were judged worse than that outage.

**Still open: two witnesses.** By the same argument, if either of two may witness alone then both must be heard. Needing both for a removal
would stop removes at each reboot. So the masters can't tell, but an operator may know that their folders are current, and
`forget --masters-are-current` then keeps the objects (`an_operator_who_vouches_for_the_masters_keeps_what_a_dead_witness_hides`). It is refused
until every other disk has had its lease to speak. Lenders' seats may shrink to one, since departed lenders must not hold up a restart.
Script: `one_failed_drive_costs_the_other.py`.
