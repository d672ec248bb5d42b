# B1575: a lending tenant takes all of the nodes' room for keeps

**Found by** an independent test of the fixes to keeps and shares (model-run).

**How it showed.** The quotas fitted the disks, and all 20 of another tenant's first keeps were `DECLINED`.

**Cause.** A tenant's bound counts its lent bytes, and its keeps go to the nodes first.

**Fix.** Where the quotas fit only with the lent disks, a lender's new pins and keeps on the nodes take at most a quarter of its share of the nodes. The rest go to its own disk.

**Test.** `a_lender_leaves_another_tenant_its_room_for_keeps_on_the_nodes`.

**Cost.** In such a cluster, a request that pins or keeps looks at every tenant and disk a few more times.
