# B96: a disk that opens late loses to its older copy, and the node exits

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Breaks** docs/disks.md: "Given a disk and a copy of it, a node serves the one that was written last." B57 remains when the disk opens 3 s after the copy.
- **Cause.** `Stage::add` (`io/node/src/disks.rs`) refuses the disk as a duplicate of a copy that the primary has already refused.
- **Script:** `late_disk_loses_to_its_copy.py`.
