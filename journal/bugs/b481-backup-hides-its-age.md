# B481: a young or damaged backup kept its id, and cost the original its later objects

**Found by** the simulator, in three seeds.

**Causes.** A watermark of zero meant an old format, where the highest generation stands in. But a new file had zero too until its first heartbeat was answered,
so a copy from then hid a slow put. And a file with a damaged index claimed every write if it had had none, or had lost a superblock.

**Fix.** A new file's watermark is 1. A damaged file claims only the writes up to the newest that it shows. If its last superblock and its last entry are both lost,
it therefore takes a new id, which loses nothing.

**Left.** Damage can't be told from a write that came later. So a damaged backup keeps its id if all that it lacks is below its newest write, and
so does one of format 1 or 2, or of format 3 or 4 from before its first put.

**Test.** `a_copy_from_before_the_first_heartbeat_lacks_a_slow_put_too`, `no_damage_makes_a_copy_look_as_new_as_a_later_put`.
