# B1943: after a node was forgotten, a lender had no share of the nodes

**Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** Its tenant's keeps were declined, the lender's own 10 left with it, and a flood took 8 of 50 objects.

**Cause.** The quotas then fitted only with the lent disk, so all of the loss was put on its tenant. Even where the forgotten bytes were counted, the lent disks' part was worked out without them.

**Fix.** The forgotten nodes count before the lent disks do, so the tenants keep the shares that they had while the node was away.
There is one exception. If the quotas counted on lent disks before, and each still fits whole, the lenders take up the loss. Otherwise adding a node and then forgetting another would shrink every share in such a cluster for good.

**Tests.** `a_forgotten_node_leaves_a_lender_its_share_of_the_others`, and the simulator's `walls`, which catches the old order on 20 of 20 seeds.
`a_replaced_node_costs_no_tenant_its_share_where_the_quotas_count_on_a_lent_disk` guards the exception.

**Cost.** A tenant that lends nothing now shares the loss, though the lent disks might have had room for all of it. While a forgotten disk counts and the quotas exceed the nodes, working out the shares takes two passes over the tenants.
