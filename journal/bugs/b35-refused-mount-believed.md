# B35, in part: a refused mount could raise `history_lost`

**Found by** reading, in an independent test of tenants and credentials (model-run).

**How it showed.** A mount that the primary went on to refuse, as invalid, another tenant's or another cluster's, still had its mark believed. That
stopped the cluster until `recover` emptied it.

**Cause.** The roll call looked at the mark before the mount was checked.

**Fix.** `RollCall::shown` runs the mount's checks first, and a master refuses another cluster's mount before anything else. A sound mount of a disk that
the log does not know is still believed, since a restored log may predate the disk.

**Test.** `a_mount_that_is_refused_proves_no_lost_history`. It cost nothing.

**The rest.** A holder of the nodes' credential could still send a sound mount with a false mark, which [signed marks](../signed-marks.md) have ended. A worker can name any address as its own,
which docs/security.md lists with the other things that a tenant's workers can do to each other. These were weighed at first:

- Asking for a second disk's word. One witness may be the only one that has seen a removal, so a removed value could return.
- Believing a mark only after an election that may have lost history. The liar names an earlier epoch, and a node from a second cluster would no longer raise the alarm.
- Signing each mark with a secret of the masters. That would work. It needs room in the superblock and in every grant, and a rule for the unsigned marks that today's disks hold. A restored log from before the secret must believe any mark, so an upgraded cluster could rely on it only after a roll call. The same credential can
  also take any tenant's puts and answer with other bytes, so it would still have to be guarded.
- Tying a worker's address to the one that it connects from. That ends `advertise` behind address translation, and still allows any port of that machine: only a dial can show whose port it is.
