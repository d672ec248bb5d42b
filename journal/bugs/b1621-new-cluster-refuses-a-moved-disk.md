# B1621: a new cluster refused a disk that it had just moved

**Found by** the simulator, with `--upgrades` and seed 137 (model-run).

**How it showed.** After `recover --nodes-lost`, the new, empty cluster raised `history_lost` at once.

**Cause.** It forgave only the marks that the disks had last shown. One disk's mark rose between its last word and the order to move.

**Fix.** A new cluster forgives every mark of the old one. It has no objects, and takes no disk but those that it moved.

**Test.** `servers_that_are_put_back_as_an_upgrade_finishes_break_no_promise` has that seed. It should get a story, which other changes would not move.

**Cost, and what is left.** It costs nothing.
