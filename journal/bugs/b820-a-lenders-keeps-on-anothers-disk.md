# B820: a lender's keeps went to another worker's disk

**Found by** a review of [B764](b764-a-lenders-keeps.md) (model-run). It was never released.

**How it showed.** With every node silent, a lender's saves with `keep` went to its tenant's lent disks in turn. A keep holds there as anywhere, so no lifetime was cut short.
But the manual names only the nodes and its own disk.

**Cause.** The save passed over its own disk if any node was in service, which a silent one is until its lease ends.

**Fix.** It does so only if some node can be written, and the writer has not asked to avoid it. Waiting for the nodes was weighed and not built: it would make such saves `UNAVAILABLE` for a lease.

**What is left.** A second copy, a worker that lends nothing, or a save that fits no open node may still use any of the tenant's lent disks.

**Test.** `a_lenders_keeps_stay_on_its_own_disk_while_no_node_can_take_them`.
