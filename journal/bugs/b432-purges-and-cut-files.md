# B432: purges and files that were cut short shut intact objects away

**Found by** a model's study of 6b3d1a5, with four scripts. Each fault hid or lost objects that the disk could still read.

| How it showed | Cause | Fix | Test, seen to fail first |
|---|---|---|---|
| A purge made a cut file whole again, full of holes. Puts of lost keys said `EXISTS`, and gets then missed | `fallocate(ZERO_RANGE)` lengthens a file. B379's fix covered only writes | `KEEP_SIZE` | `a_file_that_was_cut_short_stays_so_through_a_purge_and_serves_under_the_next_primary` |
| A cut file never opened under the next primary, if it had grown or was being purged | The node looked for a cut only after a flush that had succeeded, and these fail | It looks after every flush | The same |
| A cut file passed for a dead drive | The trial read the same 17 blocks each time, and all could lie beyond the cut | It reads the last block that the file has. One more sample roams over the drive until it finds a part that works, and stays there | `a_drive_is_dead_only_while_none_of_it_can_be_read` |
| A purge on a full file system left the bytes, and the disk stayed shut after a failover | `ZERO_RANGE` needs room for new extents, on ext4 and XFS alike. Its failure failed every flush, the fence's too | Zeros are written in place. On a failing disk, a flush that the primary waits for leaves the erasure out | `as_root_a_purge_erases_on_a_file_system_that_has_filled`, `an_erasure_that_keeps_failing_does_not_keep_the_disk_from_its_next_primary` |

The first test of the full file system passed without the fix. Its objects lay apart, so no extent had to be split. It failed once they lay side by side.

## Each purge rewrote all free space

On a drive that can't zero a range, four purges of 300 bytes in all wrote the disks four times over.

| Option | |
|---|---|
| Remember which free ranges have been written since the last erasure | Not built. It needs a new structure on disk, or else forgets at each start |
| Read first, and write only the blocks that are not zeros | Chosen. It has no state. An erasure of a disk of 16 MiB with one object now writes under 32 KiB (`an_erasure_writes_only_where_bytes_are_left`) |

A purge on such a drive still reads all free space. The reads are direct, so a page that a failed sync left in the page cache can't pass for the drive's.
