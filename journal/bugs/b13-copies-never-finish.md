# Repairs and drains never finished

**Found by.** Independent tests of the nodes, of the operator's tools and of leads (all model-run).

**How it showed.** Over a slow link, no large object was ever copied, and `status` was healthy. A read-only drive's copies were
not made again after a failover, and its drain never ended.

**Cause.** Each order lapsed after a fixed 30 s, though 32 shared one link. A disk that could not open still counted as holding
its copies.

**Fix.** An order lapses only when its disk has written nothing for 30 s, which is reported. A disk that can't open does not
count, and its drain fails with the reason. Keys that wait for disks no longer hold up audits.

A put's reservation ended after 60 s however well it moved, and the put started over. It now lasts to its call's deadline, up to an
hour, while its disks are being written.

**Tests.** `a_put_may_take_minutes_while_its_disk_is_written`,
`a_copy_may_take_any_time_while_its_disk_is_written`, `a_copy_that_stands_still_is_ordered_again_and_reported`,
`the_copies_of_a_disk_that_cannot_open_are_made_again_and_its_drain_is_reported`.

**Cost.** None measured.

**Left, or guessed wrongly.** Progress is judged for the disk, not for each order, since a node answers every order that it gets.
