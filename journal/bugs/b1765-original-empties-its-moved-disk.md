# B1765: an original that ran once more emptied its moved disk

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** A disk was moved by copying. The old host ran again for 6 s, and was then forgotten. 30 of 90 keys were gone.

**Cause.** K7's fix gave the copy a new id, so the original was no longer refused. The adopted copies then went as surplus.

**Fix.** The original is refused as in use while its copy answers, if other disks serve all its objects and no roll call or panel needs it.
Dropping the original's copies instead would make the undoing of a restore lose them.

**Test.** `the_original_of_a_moved_disk_is_refused_unless_it_has_something_to_add`.

**Cost.** Each such refusal reads the old id's records.

**The rest.** An original that mounted while its copy was away was let in, and the copy was emptied when it returned. Now an adopted copy is never surplus beside the very copy that it was made from,
which has the same generation and ranges. So either file can be retired (`an_original_that_starts_while_its_moved_disk_is_away_takes_nothing_from_that`).
While both run, the objects that they share take room on both, until [puts need it](b1968-a-copied-disks-duplicates-take-room.md) or one disk is drained. One test had asked for those copies to go, and now asks that they stay.
