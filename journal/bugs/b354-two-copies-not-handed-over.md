# B354: a large object with several copies is not handed to a restored disk

Open. **Found by** an independent test of [B197](b197-clone-lacks-room.md)'s fix (model-run). It was a part of that bug.

**How it shows.** Every disk of an object with two copies is restored, and the originals are started beside them. If the object is larger than the free room, it still misses. It hits again once an original is put back.

**Cause.** A fetch takes its own record's range only if that is the object's last record. Any other goes when it gives up its range, and would leave nothing to fetch by.

**Considered,** and not built: giving up the other lacking records first. Two originals that linger at once would each give up the other's, and the object would be lost for good.

**Meanwhile** the original's last message no longer says to delete it.

**Script.** `tests/known_bugs/disks/two_copies_are_not_handed_over.py`
