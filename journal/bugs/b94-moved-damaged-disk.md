# B94: one flipped bit gets a moved disk refused whole, as an older copy

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Effect.** c63b927 serves 99 of 100 objects, and b60ccc5 none. That is the rescue of a failing drive to a new path.
- **It takes** a stop, even by SIGTERM, within 2 s of a batch of puts, damage to the newest entry, and a move.
- **Cause.** `begin_flush` (`flush.rs`) does not write the superblock for a raised `newest`, and nor does a stop. So only the index knows it.
  By reading, a format 2 disk that is moved as it is upgraded needs no timing, since its `newest` is zero.
- **Proposal.** Write the superblock whenever a flush raises `newest`, and allow for `damaged_at_start` on older formats.
- **Script:** `moved_damaged_disk_is_refused.py`. `--intact` passes too.
