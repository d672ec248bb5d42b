# B1410: the page showed a lost rack's disks as open

**Found by** an independent test as a new user (model-run).

**How it showed.** The headline said that a rack was lost, while its disks had green badges and lay among the live ones.

**Cause.** The rack's problem replaces those of its disks, and the badges and the order went by problems alone.

**Fix.** They also go by whether the disk is silent.

**Test.** `test_a_lost_racks_disks_are_in_trouble_and_come_first`, in a real browser. It failed before the fix.

**Cost, and what is left.** It costs nothing.
