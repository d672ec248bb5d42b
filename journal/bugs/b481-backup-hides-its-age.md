# B481: a young or damaged backup kept its id, and cost the original its later objects

**Found by** the simulator, in three seeds.

**Causes.** A watermark of zero meant an old format, where the highest generation stands in. But a new file had zero too until its first heartbeat was answered,
so a copy from then hid a slow put. And a file with a damaged index claimed every write if it had had none, or had lost a superblock.

**Fix.** A new file's watermark is 1. A damaged file claims only the writes up to the newest that it shows. If its last superblock and its last entry are both lost,
it therefore takes a new id, which loses nothing.

**Left.** Damage can't be told from a write that came later. So a damaged backup keeps its id if all that it lacks is below its newest write, and
so does one of format 1 or 2, or of format 3 or 4 from before its first put.

**Test.** `a_copy_from_before_the_first_heartbeat_lacks_a_slow_put_too`, `no_damage_makes_a_copy_look_as_new_as_a_later_put`.

**Still open.** `tests/known_bugs/disks/damaged_backup_keeps_its_id.py` shows the first case on real processes. The slow put's key misses once the original is back, and hits if the backup is not damaged.
The cases of older formats come from reading the code. No wrong bytes are served. These fixes were weighed, and none was built:

| Option | Why not |
|---|---|
| Don't raise the watermark over damage | Damage to any recent entry would change the id, and unseat a witness |
| Hide the records that a damaged file lacks above its watermark | The file must remember that range after its slots are cleared, which takes a new field in the superblock and in `Mount`. Plain damage would be `UNAVAILABLE` and hold its room with no end, like the lacking records that [were removed](../restored-disks.md) |
| List in the superblock the generations that it has skipped above the watermark | The most promising, since each write already stores the superblock. It changes the format, needs a rule for a list that overflows, and does nothing for older formats |
