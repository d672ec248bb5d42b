# B1650: a third tenant at its quota let one evict another

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** With unequal racks and two copies, a tenant at a quarter of its quota lost all 20 objects.

**Cause.** A disk judged tenants by their shares of itself only if none was over its share of all the nodes. If that one had nothing there, anyone's objects went.

**Fix.** A disk has one order: the tenants that are over their shares of the nodes, then those over their shares of that disk, and only then anyone.

**Test.** `a_third_tenant_at_its_quota_leaves_a_small_host_shared_as_before`.

**Cost.** More searches for room look at each tenant of their disk.
