# B1678: forgetting a dead node lets one tenant evict another

Open. **Found by** an independent test of the operator's tools and of tenants (model-run).

**How it showed.** The quotas were 72% and 25% of six nodes. After one was forgotten, the idle tenant lost 125 of 307 objects.

**Cause.** The quotas no longer fit the disks. They are then only upper limits, and the eviction policy chooses among all tenants.

**Fix.** None has been tried. Scaling the shares down would also change every cluster whose quotas are meant to exceed its disks.

**Test.** `tests/known_bugs/limits/forget_takes_the_wall_down.py`.
