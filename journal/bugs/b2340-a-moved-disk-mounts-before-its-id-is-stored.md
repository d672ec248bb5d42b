# B2340: a disk that moves mounts before its new id is stored

**Found by** killing nodes in the middle of a move to a successor, on real processes (model-run).

**How it shows.** The node returns, moves again, and takes another id. The first id stays in `status` as a quarantined disk that no file has, until it is forgotten.
That happened in six runs of six. In two, `init` finished with such an id in one of its three seats. With two of them seated, a power cut just then would have cost the new cluster. No value was wrong.

**Cause.** The disk sent its mount as soon as its index was zeroed, and wrote its superblock in the next flush. The masters seat any disk that has mounted.

**Fix.** The disk mounts only once the superblock with its new id is durable, as a newly formatted disk does.

**Rejected.** Deriving the new id from the old one would give the same id after a crash. But a snapshot of the old drive would then move to that id too, and pass for a witness with no mark.

**Tested by** `no_crash_takes_back_an_id_that_the_successor_has_heard`, which failed before the fix.
