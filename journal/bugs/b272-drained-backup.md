# B272: a drained disk's backup released objects that the other disk lacked

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it showed.** Two hosts were restored from backups taken before one was drained. The drained one's file held 50 present objects whole, and they missed.

**Cause.** The primary asked what a file's copies were only if that same disk lacked a record.

**Fix.** It asks if any disk lacks one.

**Test.** `a_drained_disks_backup_is_served_if_the_other_disk_lacks_its_objects_and_displaces_no_good_copy`.

**Cost.** While some disk lacks a copy, every disk that reports is asked about its copies with no record.

**Left.** If the drained disk starts first, the other's copies still seem good, and its own are released. Script: `drained_backup_returns_first.py`.

**Considered.** Reinstating every copy of a present object. Its body has not been read, and a power cut can keep an entry without one, so it could displace a good copy. That needs the node to verify each first.
