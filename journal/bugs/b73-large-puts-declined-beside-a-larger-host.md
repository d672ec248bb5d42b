# Large puts with two copies were always declined beside a larger host

**Found by.** An independent test of the fixes of eviction (model-run). It was new with them.

**How it showed.** With hosts of unequal size, small objects of two tenants and any quota, 8 of 8 large puts were `DECLINED`.

**Cause.** A large put spares other tenants' objects while the disks have room. That room was on the host of its other copy.

**Fix.** Only the disks that could take this copy count.

**Tests.** `a_large_put_evicts_on_a_full_host_whatever_room_its_other_copys_host_has`.

**Cost.** None.
