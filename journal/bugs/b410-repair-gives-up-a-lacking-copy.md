# B410: a repair gives up a lacking copy whose twin has just died

**Found by** an independent test of [B405](b405-drain-drops-what-a-restored-disk-lacks.md)'s fix (model-run). It is older than that.

**How it shows.** Objects of 5 MB have copies on two hosts. One is restored just as the other freezes for good, and no other disk has room. With the second forgotten and the first's original put back, 2 of 4 miss.

**Cause,** by reading. With no room, `Copies::settle` drops the lacking record so that the repair can take its range. The repair's only source never answers.

**Fix.** [A file that is behind is another disk](../restored-disks.md), so the original's records are in no repair's way.

**Test.** `a_restore_just_as_the_other_host_freezes_for_good_costs_the_original_nothing`.
