# B1621: a new cluster refused a disk that it had just moved

**Found by** the simulator, with `--upgrades` and seed 137 (model-run).

**How it showed.** After `recover --nodes-lost`, the new, empty cluster raised `history_lost` at once.

**Cause.** It forgave only the marks that the disks had last shown. One disk's mark rose between its last word and the order to move.

**Fix.** A new cluster forgives every mark of the old one. It has no objects, and takes no disk but those that it moved.

**Test.** `servers_that_are_put_back_as_an_upgrade_finishes_break_no_promise` has that seed. `a_recovery_forgives_what_a_disk_showed_to_the_master_that_lost_its_election_and_nothing_later` asserted the alarm in a new cluster too, and now requires the disk to open there.

**Cost, and what is left.** It costs nothing.
