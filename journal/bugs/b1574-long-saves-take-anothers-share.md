# B1574: long saves evicted a tenant that was within its share

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** While one of four nodes was down, three workers saved long prompts within their quota, and an idle tenant lost objects.

**Cause.** All that the busy tenant held was in saves under way. A disk took anyone's objects before it cut those.

**Fix.** If the quotas fit the disks, a writer that is over its share waits for its saves, and then cuts them, as it would at its quota.
So that one save never cuts itself, a chain is declined past 90% of what other tenants' shares leave.

**Test.** `saves_under_way_take_no_other_tenants_room_while_a_node_is_away` and `a_chain_that_outgrows_what_other_tenants_leave_it_is_declined_and_keeps_its_head`.

**Cost.** Saves that together pass their tenant's share cut each other.
