# B2301: damaged objects counted as a copy short, for good

**Found by** an independent test on real processes (model-run), before either change was released.

**How it shows.** Every copy of 64 objects was damaged, and `status` listed `copies_short` for all of them. After a purge of the only tenant it still listed 52, with nothing stored.

**Cause.** A damaged last copy [keeps its record](b481-backup-hides-its-age.md), so the object was found to lack a copy, though no repair could make one.
Only the end of an object with several copies took it off that list. One with a single copy stayed there until the next failover, as did one that was unreadable, or on a draining disk that went dormant.

**Fix.** An object whose every copy is damaged is not listed, and the end of any object takes it off the list.

**Test.** `an_object_whose_last_copy_is_damaged_is_not_listed_as_a_copy_short`.
