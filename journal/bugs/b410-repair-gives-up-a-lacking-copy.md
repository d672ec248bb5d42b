# B410: a repair gives up a lacking copy whose twin has just died

Open. **Found by** an independent test of [B405](b405-drain-drops-what-a-restored-disk-lacks.md)'s fix (model-run). It is older than that.

**How it shows.** Objects of 5 MB have copies on two hosts. One is restored just as the other freezes for good, and no other disk has room. With the second forgotten and the first's original put back, 2 of 4 miss.

**Cause,** by reading. With no room, `Copies::settle` drops the lacking record so that the repair can take its range. The repair's only source never answers.

No fix was tried. It would need a record that gives up its range and stays, as [B354](b354-two-copies-not-handed-over.md) does.

**Script.** `tests/known_bugs/disks/repair_gives_up_a_lacking_copy.py`
