# B291: undoing the restore of two disks lost what a drain had moved

**Found by** an independent test of the fixes for swapped disk files (model-run). An attempt at B272 brought it.

**How it showed.** Two hosts were restored by mistake from backups older than a drain. Both originals were put back, the drain's target first, and the 50 moved objects were lost.

**Cause.** The drained disk's backup had its copies reinstated. When the other's original returned, each object had two, and the one on the fuller disk, the original, was dropped as surplus. The last left with the backup.

**Fix.** The attempt at B272 is taken back. That alone left the same loss if the backup also lacked a later put, through B175's fix. So an object that asks for one copy is now reinstated only on a disk that has its record.

**Test.** `a_drained_disks_backup_displaces_no_copy_of_the_other_disks_original`.

**Cost.** B272 is open in either order of starting.
