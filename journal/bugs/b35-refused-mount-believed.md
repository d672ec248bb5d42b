# B35, in part: a refused mount could raise `history_lost`

**Found by** reading, in an independent test of tenants and credentials (model-run).

**How it showed.** A mount that the primary went on to refuse, as invalid, another tenant's or another cluster's, still had its mark believed. That
stopped the cluster until `recover` emptied it.

**Cause.** The roll call looked at the mark before the mount was checked.

**Fix.** `RollCall::shown` runs the mount's checks first, and a master refuses another cluster's mount before anything else. A sound mount of a disk that
the log does not know is still believed, since a restored log may predate the disk.

**Test.** `a_mount_that_is_refused_proves_no_lost_history`. It cost nothing.

**What is left.** A holder of the nodes' credential can still send a sound mount with a false mark.
