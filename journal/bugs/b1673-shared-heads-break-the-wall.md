# B1673: one tenant's shared heads evicted another

**Found by** an independent test of the operator's tools and of tenants (model-run).

**How it showed.** With two quotas of 40%, a tenant that asked many questions about each of many documents held 65% of the disks. The idle one lost 103 of 1,610 objects.

**Cause.** A head's copy in a second rack counted toward no share, and came out of all tenants' room.

**Fix.** It counts toward its own tenant's share of the nodes. It still counts toward no quota.

**Test.** `a_tenants_shared_heads_take_no_other_tenants_room`.

**Cost.** On full disks, such a tenant holds fewer objects.
