# B402: blocks that only led to a pin had other pins lifted

**Found by** an independent test of the core (model-run).

**How it showed.** One tenant pinned a tenth of the disks. Another pinned only the last block of each long prompt. A flood evicted all 81 of the first tenant's objects.

**Cause.** A block inherits the pin of one that follows it. Such pins counted like any other, even after that block had gone, and the largest pins are lifted first.

**Fix.** The policy marks an inherited pin. Those are lifted first, and leave the pin that they came from alone. Any other is lifted only if those that were asked for pass the bound by themselves.
After a start, a pin that is in a rank and not in its record counts as inherited.

**Considered.** Inheriting no pin, and only making the block young again. Where the traffic says that its class is never read, it would still be evicted, and cut off the pinned block.

**Later.** At the record limit, a tenant that was over its share still gave up pins for those that another had inherited. Those no longer count against it. By reading, they still do on a disk whose index is full of pins.

**Tests.** `the_blocks_that_lead_to_a_pin_stay_while_pins_have_room_and_lift_none`, `the_record_limit_lifts_no_tenants_pins_for_those_that_another_has_inherited`.

**Cost.** An entry has a bit less for its queue, so the policy keeps a map for pairs of disk and tenant past one million, where it was two.
A pin that 0.3.0 put on a stored key is in its rank alone, and so is among the first to be lifted until it is renewed.
