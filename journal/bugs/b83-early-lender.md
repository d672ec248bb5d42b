# B83: a worker that lent a disk before the first node started, and left, crippled its tenant

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** With three healthy nodes, the tenant's removes failed, and after 262,144 evictions its puts too. A restart of the masters hid all
its objects, and the advised `forget` dropped them.

**Cause.** The lender was seated at once, and its panel could leave only by its own word. Its roll call covered all of the tenant's objects.

**Fix.** Three rules, of which the model fails without the first's condition (`EmptyLendersLeave`) and without the last's (`CopyLeavesLenders`).

- Lenders leave unasked if their tenant holds nothing, and they have witnessed all that it has lost.
- No lender is seated while the log knows of a node, as at an upgrade.
- The lenders' roll call covers only lent disks. So no object is copied from those to a node until the lenders have left their seats.

**Tests.** `a_lender_that_saved_nothing_before_the_first_node_leaves_no_trace` and `a_lender_that_left_before_the_first_node_costs_nothing_that_the_nodes_hold`.

**Still open.** Lenders that leave with objects stop their tenant's removes until they are forgotten. For those objects' keys that can't be
helped: a restored log would name only the lenders, and they would not know. Other keys need not wait, but the catalog would have to
remember which values are from before the change of seats, also once they have been evicted. That was not built. Script: `early_lender_leaves_objects.py`.

Three smaller faults went with this. One tenant's unwitnessed evictions used up every tenant's limit (`a_tenant_with_no_witness_leaves_the_others_room`).
One withheld key failed its whole commit, and its gets waited for dormant witnesses (`a_withheld_value_fails_alone_and_its_gets_do_not_wait_for_dormant_witnesses`).
And the first seven hosts to start kept the seats, so one rack could hold them all. Nothing names racks, so the seats now go by the disks' random ids
(`the_seats_do_not_stay_with_the_nodes_that_started_first`).
