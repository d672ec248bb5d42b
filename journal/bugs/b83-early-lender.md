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

**Lenders that left with objects** still stopped all of their tenant's removes. A log that hears only them holds no later value, so the nodes alone now witness those.
When such lenders can't hand over, the log notes the generation that divides early values from later ones. It lists the keys whose early values have gone, and copies
none. Their roll call hides only early values. Tests: `a_lender_that_left_before_the_first_node_holds_up_only_its_own_keys`,
`an_early_lenders_roll_call_spares_what_later_lenders_hold` and `a_purge_or_a_put_under_way_does_not_pass_an_early_lender`. The model fails with `NodesEndEarlyValues` and
`NarrowingForgetsEnds`. It also held in two searches of 26 million states that are too large to keep. The simulator reaches this in only about one run of 1,500.

**Cost.** The early keys themselves, and purges of the tenant, wait until those lenders return or are forgotten. That can't be helped: a restored log would name only the
lenders, and they would not know. If the masters restart before the first node has come, all of the tenant's puts wait too, for [B163](b163-newer-folder-put-back.md)'s sake.

Three smaller faults went with this. One tenant's unwitnessed evictions used up every tenant's limit (`a_tenant_with_no_witness_leaves_the_others_room`).
One withheld key failed its whole commit, and its gets waited for dormant witnesses (`a_withheld_value_fails_alone_and_its_gets_do_not_wait_for_dormant_witnesses`).
And the first seven hosts to start kept the seats, so one rack could hold them all. Nothing names racks, so the seats now go by the disks' random ids
(`the_seats_do_not_stay_with_the_nodes_that_started_first`).
