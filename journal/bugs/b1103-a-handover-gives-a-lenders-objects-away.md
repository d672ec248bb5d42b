# B1103: a handover moved a worker's objects to another's disk

**Found by** an independent test of the nodes (model-run).

**How it showed.** A worker's hot objects had spares on another worker's disk. A new primary kept the spares and dropped the originals, and 50 of 60 objects left with the other worker.

**Cause.** Only the old primary knew which copies were spares. The new one kept the copy on the emptier disk.

**Fix.** The primary tells the standbys of its spares, as [B1109](b1109-spares-never-leave.md) describes. A primary that was not told chooses between no two lent copies of a one-copy object. The disk that took the spare reports it once it is unread.

**Test.** `a_new_primary_leaves_a_lender_its_objects_and_drops_their_spares_on_another`.

**Cost.** If that report is lost too, the spare stays until its disk evicts it.
