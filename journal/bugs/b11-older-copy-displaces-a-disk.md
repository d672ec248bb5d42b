# B11: an older copy of a disk displaced it

**Found by** independent tests under stress and with a recorder of requests (model-run). The project's own records knew of a milder form.

**How it showed.** A copy was started while the original paused for 2 s. All 200 objects saved since the copy missed, and still did with the intact original back.

**Cause.** A silent holder gave way to any file with its id, and the records that the newcomer's report lacked were dropped.

**Fix.** A mount names the highest generation that its disk has ever held. The primary refuses it, before anything is logged, if a live record lies above that.
The exception is a copy in the original's own place, since restoring a backup there is promised to work.
No report drops a record either. What it lacks is marked absent in the log, misses, and keeps its range, so it returns with the original unless it was removed, replaced or evicted.

**Test.** `an_older_copy_is_refused_unless_it_stands_in_the_originals_place`, and `an_older_copy_displaces_no_original_that_is_frozen_or_down_until_that_is_forgotten`,
`what_an_older_copy_lacks_returns_with_the_original`.
`a_clone_takes_over_from_a_frozen_original_which_then_stays_out` asserted the loss. It now takes over under load with a copy that is up to date, and asserts that nothing is lost.

**Cost.** A backup can no longer be started at another path or on another machine and keep its objects. The primary reads all of a disk's records when it has moved.
After a restore, the lost objects keep their room until they are replaced or evicted, and each snapshot and increment has 8 bytes for each.
One that holds up a drain or a repair is dropped (B155).
