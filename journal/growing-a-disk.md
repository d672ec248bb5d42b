# Growing a disk

A disk's index lay between its superblocks and its bodies, and was sized at formatting. Records in the masters' log name
byte offsets, so bodies can't move without rewriting the log.

| Option | Why not, or why |
|---|---|
| Only lengthen the bodies' range | The index stays small. A 1 GiB disk grown to 4 TB could hold 228,000 extents |
| Enlarge the index in place | It overwrites the first bodies, so their objects are lost or must be moved |
| A second index at the new end | Each growth adds a piece, and the bodies' range gets holes that the allocator must know about |
| **Copy the index to the new end** | One range of bodies and one of slots, always. The masters see only two numbers rise |

The copy lies wholly beyond the old end, so one superblock write commits it, and no crash needs a repair. That costs a
least step of growth (the new index's size) and the first index's space, at most 2.9% of the first size. A later growth
turns the previous index into room for bodies.

Two traps on block devices. `statfs` of a device describes /dev, which is tmpfs, so a drive looked like RAM and lost
direct I/O. And `flock` is by inode, while each container has its own file for a device, so the claim is `O_EXCL`.
