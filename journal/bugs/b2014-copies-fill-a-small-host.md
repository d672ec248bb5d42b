# B2014: several copies fill a small host long before a quota

Closed in 0.6.0, as a limit that `status` shows. **Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** With `copies=3` on uneven hosts, a tenant at two thirds of its quota lost objects to its own saves.

**Cause.** Each object needs three hosts. With three hosts, the cluster holds three times the smallest, whatever the sum of the disks is. The next save must evict, be refused, or put two copies on one host.

Placement was checked in stories with five sets of hosts. With one tenant, its first loss came only at its quota or when too few hosts had room.
Beside another tenant that had filled the small hosts first, it came as early as 30% of the quota. A writer gives up its own objects once it has half of its share of a full disk, so that idle tenants keep theirs.

**Fix.** None was built. The script's 200 objects need 20 MB on each host, and the smallest has 17 MiB, so no rule can hold them all. The case beside another tenant has no script, and no other rule was tried for it.

**A review** (model-written, by reading) found that the argument holds for one tenant, whose hosts are simply full. The loss at 30% beside another tenant is a choice of whose objects go, and another rule could narrow it.

## How it ended

The script asked for 20 MB on a host of 17 MiB, which no rule can give. `status` now shows what the nodes can hold with each number of copies. Beside another tenant, a writer still gives up its own objects once it has half of its share of a full host that it needs.

**Test.** `nothing_is_evicted_until_a_host_that_each_put_needs_is_full_and_status_says_how_much_fits`, on four sets of hosts.
