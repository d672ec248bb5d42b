# A full index evicted beside an empty disk

**Found by.** An independent test of the core (model-run).

**How it showed.** After an empty node was added, 20,000 small puts evicted some 5,800 objects.

**Cause.** Each index kept its headroom whatever room the other disks had, and a disk drew puts by its free bytes alone.

**Fix.** A disk is as full as its bytes or its index, whichever is fuller, and evicts ahead for either only while its pool is
full.

**Tests.** `a_full_index_evicts_nothing_beside_an_empty_disk`.

**Cost.** None measured.
