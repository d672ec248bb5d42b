# B816: a restart during `recover` called for a second one

The simulator [found it](../seeds-before-0.4.0.md) in one of 100,000 seeds with `--turn-back`.

**How it showed.** The surviving masters restarted between the forced election and its promotion. A disk that had stored the recovery then raised `history_lost`,
and the second `recover` dropped what was saved since the first.

**Cause.** The marks that the disks had shown were only in memory until the promotion logged them.

**Fix.** The order carries the entry that empties the cache, marks included, and the winner stores it with its membership. A primary's own recovery is stored in one write too.
This also closes the case that [B750](b750-false-alarm-after-recover.md) left, in which the message with the marks was lost.

**Test.** `a_recovery_forgives_what_a_disk_showed_to_the_master_that_lost_its_election_and_nothing_later` now also restarts both survivors at that moment.

**Cost.** A disk that first speaks between the order and the promotion is no longer forgiven its lost mark.
