# B354: a large object with several copies is not handed to a restored disk

**Found by** an independent test of [B197](b197-clone-lacks-room.md)'s fix (model-run). It was a part of that bug.

**How it shows.** Every disk of an object with two copies is restored, and the originals are started beside them. If the object is larger than the free room, it still misses. It hits again once an original is put back.

**Cause.** A fetch takes its own record's range only if that is the object's last record. Any other goes when it gives up its range, and would leave nothing to fetch by.

**Failed.** Giving up the object's other lacking records first, so that this one is the last. `YieldRoom` never removes the last, so two originals at once were safe, and the script passed.
It was taken back after an independent test (model-run) restored two disks that were 88% full of objects of 4 KB to 3 MB, with two copies each:

| | Runs with a miss | Runs with objects lost for good |
|---|---|---|
| Without it | 16 of 20 | None. Putting the originals back mended all |
| With it | 12 of 20 | 4, of up to 8 objects |
| With it, and the yielded range kept for the fetch | 4 of 60 | At least 3, of up to 14 objects |

A record that is given up counts as a copy lost for good, so its repair evicts, on disks that still hold both lacking records and fetched copies. And if the fetch fails, the other original no longer brings the object back.
A fix needs a record that gives up its range and stays beside the others, which is a new log command.

**Fix.** [A file that is behind is another disk](../restored-disks.md), so nothing is handed over: the originals serve.

**Test.** `originals_that_start_beside_restored_disks_serve_a_large_object_with_two_copies`, `either_original_serves_a_large_object_beside_restored_disks_or_in_their_place`.
