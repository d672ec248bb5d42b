# B1506: two-copy puts evicted another tenant from a small rack

**Found by** an independent test of the core (model-run).

**How it showed.** With racks of 4, 1 and 1 nodes, a tenant lost objects to another in a half-empty cluster. Both were within quotas that fitted the disks.

**Cause.** Every second copy needs a small rack, which fills long before any tenant is over its share of the cluster.

**Fix.** If the quotas fit the disks, a writer that holds over half of its share of a disk makes its own room there.
A large put had the same fault (B1571), since it evicted whole windows of a full disk. The objects of tenants within their shares are now moved out of its way, as pins are.

**Test.** `a_tenant_takes_no_other_tenants_room_on_the_small_host_that_each_of_its_puts_needs` and `a_large_put_at_its_quota_clears_no_other_tenants_objects_from_a_full_disk`.

**Cost.** Such a large put waits for those moves, and is declined if the disk can't make them.
