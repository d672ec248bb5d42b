# B155: restoring both hosts in turn dropped both originals' records

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** By reading, and then on real processes. With `copies=2`, each host was restored from a backup and repaired from the other. With both originals back, all 10 objects missed.

**Cause.** A record that its file lacked was dropped as soon as its copy could be made anew.

**Fix.** It stays, as a dormant disk's does, and the repair is a stand-in, on the same disk if need be. It is given up only if it holds up a drain, if it or another in the same batch of repairs finds no room, or if its object has eight such records.

**Test.** `the_originals_of_hosts_that_were_restored_in_turn_still_serve` and `what_a_file_lacks_makes_way_for_its_repair_on_a_full_disk_and_does_not_pile_up`.

**Cost.** After a restore, the old ranges of repaired copies stay taken until they are evicted.

**Failed.** At first each record was given up only when its own repair found no room. The next repair then took that room, and the first evicted an object.

**On full disks** the repair comes first, so the originals' records still went, and 75 of 100 objects missed with both back. A returning file's copies are now known by their object ids and
put back on record (B175). The test is `the_originals_of_full_hosts_that_were_restored_in_turn_still_serve`.
