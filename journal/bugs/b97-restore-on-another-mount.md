# B97: a backup on another mount point was refused

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** A backup at the original's path, address and label was refused if no drive was mounted where the old one had been.

**Cause.** The paths that were compared mark their mount points.

**Fix.** They are compared as paths. The file's inode no longer counts either, which ends a lead: an older copy that reused a moved original's inode passed for a restore anywhere.

**Test.** Two more cases of `an_older_copy_is_refused_unless_it_stands_in_the_originals_place`. The stories' scripted node now reports its highest generation, as a real one does.

**Cost.** None.
