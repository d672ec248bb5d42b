# B481: a young or damaged backup kept its id, and cost the original its later objects

**Found by** the simulator, in three seeds.

**Causes.** A watermark of zero meant an old format, where the highest generation stands in. But a new file had zero too until its first heartbeat was answered,
so a copy from then hid a slow put. And a file with a damaged index claimed every write if it had had none, or had lost a superblock.

**Fix.** A new file's watermark is 1. A damaged file claims only the writes up to the newest that it shows. If its last superblock and its last entry are both lost,
it therefore takes a new id, which loses nothing.

That left damage which could not be told from a write that came later. A damaged backup kept its id if all that it lacked was below its newest write, as when
it was taken during a slow put. So did any damaged file of format 1 or 2. Tests for the second fix then showed four more ways to hide a missing write:

- A corrupt body raised the watermark over a slow put.
- With over 32,768 writes above the watermark, the mount claimed the oldest of them whole, gaps included.
- A file from before format 5 claimed everything up to its newest write, even with no damage.
- A snapshot that held half of a flush claimed that flush's writes. The slots that had not landed were zeros, which passed for damage.

**Second fix.** A file claims only what it can prove. In format 6 each superblock lists the writes above the watermark, as stretches of generations, in the 3.5 KiB of its block that were padding.
Each write already stored that block, so this costs no I/O. An undamaged file claims what both the list and the index show. A damaged one claims the list.
The list has a checksum of its own, so it outlives damage to the superblock's first sector. It holds about 1,750 gaps, and then leaves out the oldest stretches, for which the index speaks alone.
That is also the rule for older formats, which have no list. A mount carries stretches too, and claims less if they don't fit.
At first the list relied on the first sector's watermark. The simulator tore a block between the two, and the file took a needless id, so the list now holds its own.

**A third case,** which a reviewer (model-run) found: a snapshot held a flush's superblock without its slot, and another slot was damaged, so it claimed the whole list.
The list now names the last flush's slots, as up to 32 spans. Damage excuses such a write only if each slot of its span is written or damaged. Never excusing the last flush would be simpler,
but damage to the newest entry would then change the id. The test is `only_damage_to_its_own_slot_excuses_a_write_of_the_last_flush`.

**What it costs.** Damage to an entry that no list covers now changes the id, which loses nothing. That takes a file of an earlier release, or a stop within seconds of the write
together with damage to the list or 1,750 abandoned grants behind one slow put.

**Third fix.** A [copied file knows that it is one](k07-everything-put-back.md), and takes a new id whatever it holds. So its damage drops none of the original's records
(`a_copy_that_was_cut_short_takes_a_new_id_and_a_renamed_original_keeps_its_own`).

**What nothing can show.** A clone of a whole drive that was given every write and then damaged equals a damaged original, which the last section deals with. And an undamaged file from before format 5
is still believed below its newest 16,384 gaps, or every large disk would change its id at the upgrade.

**Tests.** Those marked B481 in `core/node/tests/node/restored.rs`, and on real processes
`a_damaged_backup_from_the_midst_of_a_slow_put_takes_a_new_id_and_its_damaged_original_does_not`. All seven new ones failed before the second fix.

| Option | Why not |
|---|---|
| Don't raise the watermark over damage | Damage to any recent entry would change the id, and unseat a witness |
| Hide the records that a damaged file lacks above its watermark | The file must remember that range after its slots are cleared, which takes a new field in the superblock and in `Mount`. Plain damage would be `UNAVAILABLE` and hold its room with no end, like the lacking records that [were removed](../restored-disks.md) |
| Count the damaged slots, and excuse as many missing records | A damaged slot may have been empty, or have held an old entry |
| When the list is full, refuse the grants in its oldest gaps | It would always be exact, but would fail slow puts on a healthy disk |
| Log each flush's sequence with its puts | Exact in one number, but it passes through clients, and changes every commit |

## Hiding a damaged last copy: tried and undone

A damaged clone of a whole drive stayed open in 0.5.0. One act is safe for both a clone and an original: hide the record of a damaged last copy, and don't drop it.
That was built with the state that a bad sector already has, and the original then served 200 of 200 objects, where it had served 8.

But a damaged original then never mends by itself. Its keys are `UNAVAILABLE` where they are promised to miss, and a drain waits for them for good. By reading, so would a purge's erasure.
Six tests of damaged disks failed, so it was undone. A real fix needs a third kind of absent record, which reads as a miss, holds up no drain or purge, and ends after the retention.

A second try took `Absence::Lacking` for that kind, since the format still has it. A corrupt last copy was marked so, and lookups read it as a miss. The next mount sets such records apart, and an intact file adopts them.
The script passed: 192 of 200 keys missed on the clone, and all hit on the original. The 31 stories and 6 process tests that were picked by name for damage passed too. But a damaged original, with 92 of 100 bodies zeroed, fared worse:

| | Today | With the change |
|---|---|---|
| Objects in `status` | 8 | 100 |
| `drain` | It ends | It was still waiting after 30 s |
| After a plain restart of the node | 92 misses | 92 `UNAVAILABLE`, under a dormant disk that never existed |

Plain damage is far likelier than a damaged clone, so this was undone too. Drains and the records that are set apart would each need a rule for the new kind.

## The fix: a third kind of absent record

From level 3, the entry that would drop a lost copy hides it instead, as `Absence::Damaged`, if the object has no other copy in service. The log decides that as it applies the entry,
so two disks that report damage at once can't each count on the other. A copy that has another is still dropped, and repaired as before.

Each thing that sank the two tries has one rule:

| Question | Rule |
|---|---|
| What does a get say? | `MISS`. A put replaces the object, and a remove ends it, as with any hidden record |
| What does a restart do? | The mark outlives a mount. A report that lists the copy clears it before the disk opens, and a file is not behind for lacking it |
| What does a drain do? | It drops such records, since the operator is giving that disk up |
| What does `status` count? | `objects` leaves them out, and `lost` counts each once. `used` includes them |
| When does the record end? | Like any other: by eviction, a put, a remove, its time to live or `forget`. A retention of its own was planned and not needed |

The cost is that a damaged object holds its room until it is evicted or saved again, as a cold one would.
Dropping the record and remembering its key in a table apart was considered. A remove of that key would then have had to find it there, and missing one path would bring a removed value back.

The stories are in `restored_disks/damage.rs`. The simulator requires that damage takes no object's last record, and `dropping_a_damaged_last_copy_is_caught` shows that check failing.
