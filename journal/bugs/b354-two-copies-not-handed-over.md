# B354: a large object with several copies was not handed to a restored disk

**Found by** an independent test of [B197](b197-clone-lacks-room.md)'s fix (model-run). It was a part of that bug.

**How it showed.** Every disk of an object with two copies was restored, and the originals were started beside them. If the object was larger than the free room, it still missed.

**Cause.** A fetch takes its own record's range only if that is the object's last record. Any other goes when it gives up its range, and would leave nothing to fetch by.

**Fix.** If no holes can be joined for it and its other records are all lacking, those go first. It is then the last, and is fetched. Repair makes the other copies again, in the room that they left.

**Guessed wrongly.** That two originals which linger at once would each give up the other's record, and lose the object. `YieldRoom` never removes the last one.

**Tests.** `a_large_object_that_every_disk_lacks_is_fetched_into_its_own_range_and_repaired`, `two_originals_that_give_up_each_others_record_leave_one_to_fetch_by`,
`an_original_whose_large_object_could_not_be_fetched_still_serves_it`.

**Cost.** If that fetch fails, the object returns only with the original that it was to come from. So it is lost if that file's copy is damaged too, where putting another original back would have saved it.
