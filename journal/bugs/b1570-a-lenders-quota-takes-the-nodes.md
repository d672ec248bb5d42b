# B1570: a tenant that lent a disk wiped out another on the nodes

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** The quotas fitted the nodes and the lent disk together. The lender's tenant saved on the nodes too, and an idle tenant kept none of its 150 objects.

**Cause.** All of a quota counted toward its share of the nodes, which so was twice their size.

**Fix.** Where the quotas fit only with the lent disks, the part that those must hold stands for no share of the nodes.

**Test.** `a_quota_that_counts_on_a_lent_disk_takes_no_other_tenants_room_on_the_nodes`.

**Cost.** None.
