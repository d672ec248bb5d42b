# B1946: a tenant whose lender has left takes all of the room for keeps

Fixed in 0.6.0. **Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** Another tenant's keeps were declined at 0 of its 10 MiB.

**Cause.** The fix of [B1743](b1743-a-departed-lender-lowers-the-keep-limit.md) no longer held such a tenant to its part of the nodes.

**Fix.** When its lent disks have left or been forgotten, a tenant's part of the nodes grows only up to the sum of the other quotas. So if those take at most half of the nodes, they keep all of their room for keeps.

**Test.** `a_tenant_whose_lender_has_left_leaves_a_smaller_quota_its_room_for_keeps`.

**Cost.** Such a tenant can keep less on the nodes than before. Once its lent disk is forgotten, its requests to pin or keep look at every tenant, as they did while the disk was known.

## What was left in 0.5.0

If the other quotas come to more than half of the nodes, the tenant takes some of their room, or all of it. Take two quotas of 94% of the nodes each, and a worker that lends a large disk and leaves.
If the quotas were meant as upper limits and the lender was a stray, its tenant must get its whole limit back, or it can keep next to nothing (B1743).
If they counted on the lender, which is only restarting, that limit is the other tenant's room. The masters see the same in both cases, and a keep can't be taken back once they learn more.
Waiting a while after the lender leaves would only choose B1743 for that while.

**A review** (model-written, by reading) found that the argument holds for giving both tenants their whole limit, but not for this script. The choice is not between all and next to nothing.
A tenant whose lender has left could be held to its quota's part of the nodes' room, here half, which would leave room for the other's 30 keeps and narrow B1743.
The script's check is unchanged, and only its quotas differ. Its control would also pass if those keeps were `UNAVAILABLE`.

## How it ended

The review's rule was taken. With two quotas of 180 blocks on nodes that can keep 48, the tenant whose lender has left may keep 24, where it could keep 45, and the other is sure of 24. A limit that `status` shows was judged better than one that another tenant can use up unseen. A stray lender so costs its tenant part of its room for keeps, until the quotas fit the nodes. It stops no extension.

**Test.** `a_lent_disk_stops_no_extension_and_once_it_has_left_each_tenant_has_its_part_of_the_nodes`.
