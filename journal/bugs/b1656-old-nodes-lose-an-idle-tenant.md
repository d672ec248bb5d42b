# B1656: a tenant on old nodes was evicted while others were over their shares

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A tenant at 81% of its share lost 15 of 500 objects, while two others ended at 106% and 109%.

**Cause.** A put tried other disks only if its own tenant was over its share.

**Fix.** It also does if the tenants that are over theirs have too little on the first disk, and one holds over half a disk elsewhere. Such a disk evicts nothing ahead of need.

**Test.** `a_tenant_alone_on_old_nodes_loses_nothing_while_another_is_over_its_share`.

**Cost.** Such a block leaves its stripe, and its rack if no disk there has those tenants' objects.

**What failed.** At first it asked that they have nothing there. One object in the disk's headroom defeated that, and 2 of 500 were still lost (B1745).
