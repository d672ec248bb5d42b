# B346: undoing a restore lost drained objects that had two copies

**Found by** an independent test of the operator's tools (model-run). It is [B291](b291-undone-restore-after-a-drain.md) with two copies.

**How it showed.** Four hosts were restored by mistake from backups older than a drain. With every original back, 59 to 99 of 240 objects were lost.

**Cause.** The drained disks' backups had their copies reinstated. When the other originals returned, theirs were dropped as surplus, being on the fuller disks. The rest left with the backups.

**Fix.** A record says whether it was reinstated. Such a copy is the first to go as surplus, makes no readable one surplus, and keeps no other file's copy from being reinstated.

**Test.** `drained_disks_backups_displace_neither_of_two_copies_on_the_originals`.

**Cost.** A flag in snapshot contents 6. An object that needs a reinstated copy keeps any extra ones until they are evicted.

**Not covered.** A copy that is repaired onto a backup is an ordinary one, and leaves with that file like a put.
