# B335: a second bad sector keeps a disk `purge_unfinished`

Open. **Found by** an independent test of [B331](b331-purge-spares-a-restored-disks-bytes.md)'s fix (model-run), which caused it.

**How it shows.** A drive has a bad sector in its index, and another in an unrelated object's body. After a purge it stays `purge_unfinished`, though all that the index block listed has been removed.

**Cause,** by reading. The purge waits until the disk has no unreadable copy, and that count includes bad bodies.

No fix was tried. B331's was kept, since before it `status` called a purge finished whose bytes were still on the disk.

**Script.** `tests/known_bugs/disks/bad_body_keeps_a_purge_unfinished.py`, which needs root and FUSE.
