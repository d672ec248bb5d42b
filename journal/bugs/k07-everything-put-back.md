# K7: a cluster that was put back from copies served removed values

**Found by** an audit, and shown by an independent test of the stated limits (both model-run).

**How it showed.** The folder of `kvkeep up` was replaced by an earlier copy, and all 30 removed values hit with no alarm.

**Cause.** A copy of a witness lacked nothing that the copied masters knew of. So it kept its id, and vouched for them.

**Fix.** Each fence stores the file's birth time in the superblock. A file with another birth time says that it is a copy, and the primary has it take a new id, so no roll call hears it.
Its mark can still raise the alarm. Zero, which 0.4.0 writes and a file system without birth times gives, matches anything.

`cp backup kv.disk` keeps the file's birth time. So the name of an extended attribute says, about once a second, which sequence number both superblocks have reached. A file that is below it is a copy too.
A tool that removes attributes as it writes in place, such as `rsync -X --inplace`, makes in effect a snapshot.

| Other way | Why not |
|---|---|
| The device's or the inode's number | The first changes at a reboot or when a pod moves. ext4 gives a deleted file's inode to its copy |
| The change time | `chown` and a pod's `fsGroup` change it |
| A small file beside the disk, as a master has | Renaming disks would part them from it, and a crash between the two writes could look like a copy |
| Take the new id at the start, unasked | A copy that was started beside its running original would be emptied, where now it is refused |

**Tests.** `a_copy_that_vouches_for_the_masters_is_caught` and the simulator's `--copy-files`, whose oracle excuses no copied witness. `a_copy_stays_one_until_it_has_stored_a_new_id`.

**Cost.** A disk that is moved by copying adopts all its objects, and its old id must be forgotten. A whole cluster that is copied needs `--masters-are-current`. Under a primary of 0.4.0, a copy keeps its id.

**What no rule can close.** Let every drive be put back by a snapshot beneath the file system, and let the client be new. Each process then reads exactly what it would after a power cut at the time of the snapshot.
After that power cut the values must be served, so they are served here too.
`tests/known_bugs/limits/k7_snapshot_of_every_drive.py` of 0.5.0 shows it with real snapshots.

**What could still be closed.** A client that has run throughout knows of its own removes, and could refuse masters that lack them. That is not built. It needs a mark in each such answer, and a rule for
when `recover`, `resume` or a purge forgives a client's mark. A drive's serial number would tell a clone on other hardware, though no snapshot. It is not used, since a false alarm at a reboot would unseat every witness.

**A limit since 0.6.0,** and no longer a bug. The proof is above. It takes most masters and most of their witnesses on old drives or snapshots, since [copied folders](../one-history.md) elect no primary.

**Now tested by** `removed_values_return_only_if_most_masters_and_most_witnesses_go_back_to_snapshots` and `a_copy_of_the_whole_cluster_serves_nothing`. Its script still shows it, and has been deleted.
