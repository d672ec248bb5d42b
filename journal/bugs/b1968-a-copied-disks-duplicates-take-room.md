# B1968: a copied disk's duplicates cost a tenant objects within its quota

Open. **Found by** an independent test of the fix of B1765 (model-run), which caused it.

**How it showed.** A copy of a disk file ran beside its original. With quotas that fitted, one tenant lost 139 of 500 objects to another's puts.

**Cause.** Both disks keep the objects that they share. The duplicates count toward no quota, and do not go first.

**Fix.** None has been tried. B1765 was worse, since a `forget` could lose every object of the disk.

**Test.** `tests/known_bugs/crowds/twins_evict_within_quota.py`.
