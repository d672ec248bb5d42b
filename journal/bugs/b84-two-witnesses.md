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

**One node with two drives.** They now sit beside a blank seat, which never witnesses and so counts as heard. Both must witness, and either ends a roll call
(`a_sole_nodes_drive_that_is_dead_after_a_reboot_does_not_cost_the_others_objects`, `neither_of_a_sole_nodes_two_drives_witnesses_or_unseats_the_other_alone`, and `BlankSeatAgrees` in the model).
The cost is that a failed drive stops removes and puts of keys that have had a value, and after a restart all puts, until it is mended or forgotten.

## A limit: two nodes, or two lenders

The keys of one node of two must be removable while it reboots, and with that no fix is possible. Stop node A, and take a backup of the masters. In one run B then witnesses the removal of a
value on A, and in the other the masters stop at once. Now B dies, the masters start from the backup, and A returns. Every process in reach is in the same state in
both runs. The value must not be served in the first, so it can't be in the second, which is a plain restart. The model shows it as `HalfAreHeard`.

The blank seat was tried for every pair. It ends the loss, but then no key can be removed or replaced while either is down, which breaks the promise that a
dormant disk's keys can be (`a_dormant_disk_comes_back_warm_without_what_was_replaced`) and brings back [B88](b88-replaced-lenders.md). It was taken out.

The masters can't tell, but an operator may know that their folders are current, and `forget --masters-are-current` then keeps the objects
(`an_operator_who_vouches_for_the_masters_keeps_what_a_dead_witness_hides`). It is refused until every other disk has had its lease to speak.

A plain `forget` now refuses until the operator has chosen, and `up` and the chart [add a third witness](../one-panel.md#what-no-rule-can-cover).

**Tests.** `puts_replace_what_a_stalled_roll_call_hides_and_forgetting_its_witness_drops_the_rest`, `beside_a_witness_either_of_two_nodes_may_be_dead_at_a_restart`
