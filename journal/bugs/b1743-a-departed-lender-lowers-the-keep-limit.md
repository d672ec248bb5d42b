# B1743: a lent disk that had left cost its tenant nearly all of its keeps

**Found by** an independent test of the fix of B1575, which caused it (model-run).

**How it showed.** The quotas exceeded the nodes. After a worker had once lent an empty disk, its tenant's `KEEP-LIMIT` fell from 26 MB to 1.7 MB, and no keep could be extended.

**Cause.** The new limit on the nodes took part of the quota to lie on that disk.

**Fix.** Only a tenant's lent disks that are present lower that limit, and it stops no extension.

**Test.** `a_lent_disk_stops_no_extension_and_once_it_has_left_each_tenant_has_its_part_of_the_nodes`.

**Cost.** While its lenders are away, a tenant can again take others' room for keeps. [B1946](b1946-a-departed-lender-takes-all-keeps.md) ended that, by holding the tenant to its part of all quotas.
