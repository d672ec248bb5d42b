# B164: a restart with every witness forgotten drops what absent disks hold

Open. **Found by** the author of [B112](b112-backup-with-no-witness.md)'s fix (model-run), whose price it is. That bug returned a removed value.

**How it shows.** The only node is forgotten while all of a tenant's lenders are away. The masters restart before a node or one of those lenders has come, and the
lenders' objects are dropped.

**Cause.** That restart can't be told from a restore, after which a disk that the log does not name may have witnessed a removal.

**What was weighed.** Seating the absent lenders would keep the objects. But lenders often leave for good, and then each replacement of a sole node would stop
their tenant's removes until they were all forgotten, as in [B83](b83-early-lender.md). It was not built.

**Script.** `restart_with_every_witness_forgotten.py`
