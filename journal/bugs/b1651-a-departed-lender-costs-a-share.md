# B1651 and B1671: a lent disk that had left cost its tenant its share of the nodes

**Found by** two independent tests (model-run).

**How it showed.** A worker of an idle tenant had once lent an empty disk. Another tenant then evicted 59 of its 150 objects.

**Cause.** Part of the idle tenant's quota was taken to lie on that disk.

**Fix.** Lent disks that have left count only if the quotas do not fit without them. If they never counted, a large lender's restart would leave the quotas too large for the disks, and no tenant protected.

**Test.** `a_lent_disk_that_has_left_costs_no_tenant_its_share_of_the_nodes`.

**Cost.** None.
