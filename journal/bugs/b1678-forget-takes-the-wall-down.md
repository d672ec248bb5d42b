# B1678: forgetting a dead node let one tenant evict another

**Found by** an independent test of the operator's tools and of tenants (model-run).

**How it showed.** The quotas were 72% and 25% of six nodes. After one was forgotten, the idle tenant lost 125 of 307 objects. In a story, a forgotten lent disk cost another tenant all 300 of its objects.

**Cause.** The quotas no longer fitted the disks. They were then only upper limits, and the eviction policy chose among all tenants.

**Fix.** The catalog counts the bytes that were forgotten and not replaced, for the nodes and for each lender with a quota. Quotas that fit with those go on dividing the rest, as they did while the disk was dormant.
The idle tenant then kept all 307. Scaling down any quotas that exceed the disks needs no state, and was not built: where they are meant to, idle tenants would hold most of the cache for ever.

**Tests.** `a_forgotten_node_leaves_the_tenants_their_shares_of_the_rest` and `a_forgotten_lent_disk_costs_no_other_tenant_its_share_of_the_nodes`.
`quotas_that_never_fitted_stay_upper_limits_however_many_nodes_are_replaced` guards the other side.

**Cost.** Snapshots of version 11 hold the counts. Those of version 10 can't, so a disk that is forgotten before `kvkeep upgrade finish` is not counted.
