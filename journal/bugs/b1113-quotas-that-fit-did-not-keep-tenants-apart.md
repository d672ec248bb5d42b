# B1113: one tenant wiped out another, though the quotas fitted the disks

**Found by** an independent test as a user (model-run).

**How it showed.** With quotas of 2% and 98% of the disks, the small tenant lost all of its blocks. With quotas of 20% and 70%, it lost over half while one of four nodes rebooted.

**Cause.** Disks evict from 95% on, and quotas from 97%. A node that is away lowers the first and not the second. A disk then took the coldest objects of any tenant, so the whole shortfall fell on the idle one.

**Fix.** A quota stands for a share of the nodes that take puts, and only what lies on those counts. A disk evicts first from the tenants that are furthest over. If the quotas fit the disks, the margin comes from the tenants that are saving.

**Test.** `quotas_that_add_up_to_all_of_the_disks_keep_their_tenants_apart` and `a_tenant_takes_no_other_tenants_room_while_a_node_is_away`.

**Cost.** While nodes are away, a busy tenant loses hot objects where an idle one would have lost cold ones.

**What failed.** Keeping 5% of a quota free, as of a disk. A flood at a quota then left 24 chains half saved, where `a_flood_of_chains_leaves_few_half_saved` allows 9.
