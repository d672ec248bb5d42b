# Restored disks

**Chosen:** a file that is behind is another disk. It takes a new id, the old namespace keeps its records, and every mount adopts the copies that
can stand in for one that is out of reach.

## The problem

Until 6b3d1a5 a backup and its original shared one id and one set of ranges. What the mounted file lacked kept a hidden record, in case the other
returned. That record held a range which the mounted file might need, so there were records without room, a command to yield room, a second report, an original
that lingered while it was copied from, and two refusals. 31 of the 333 files in [bugs/](bugs) are about restored or cloned disks. Three were open, and two of those
each asked for yet another kind of record ([B354](bugs/b354-two-copies-not-handed-over.md), [B410](bugs/b410-repair-gives-up-a-lacking-copy.md)).

With two ids, no record is in another's way. The original is a disk that is away, which the masters already handle.

## What shows that a file is behind

| Option | Outcome |
|---|---|
| Its report lacks a record | Not built. Damage would change the id, and unseat a witness. And the report comes after the mount, which has by then displaced a frozen original and counted in a roll call |
| Its highest generation is below a live record's | The plan. It misses a backup from the midst of a slow put: generation 5 is on the disk, 4 lands later, and nothing follows. The backup would keep the id, and the record of 4 would be dropped as damage |
| The same, and hide what an undamaged file lacks | Not built. That is the lacking record again |
| A list of gaps in the superblock | Not built at first, since the index says which generations are there. That was a wrong guess: a damaged index does not |
| **A watermark in the superblock, and the index above it** | The primary's heartbeats already name the oldest grant that can still commit. The file is whole below that, and lists what it holds above it |

Damage must not pass for age. At first a damaged index or a corrupt body raised the watermark over what it may have hit, which
[cost a backup's original its objects](bugs/b481-backup-hides-its-age.md). The superblock now lists the writes above the watermark, and a damaged file claims just those. A process that has served claims nothing either: its `Mount` can be overtaken by a put's commit, and would look behind.

The primary judges twice, since a put may commit between the first look and the mount's own entry (`a_put_that_commits_while_a_copy_mounts_shows_it_to_be_behind`).

The new id is random. One derived from the file would save an empty dormant namespace after a crash midway. But a backup that is restored twice would then
return as a witness that has forgotten its marks.

## Copies that were never on record

A crash can keep an index entry and lose its body, so such a copy must not displace a good one ([B272](bugs/b272-drained-backup.md)).

| Option | Outcome |
|---|---|
| Adopt it with a flag, and verify it while the disk serves | The plan, and not built. It needs a command to clear the flag, a place for that in increments, and a test of the flag wherever copies are counted |
| Adopt it as unreadable, and let the node's trial show it | Not built. The next mount shows every unreadable copy, verified or not |
| **Verify it before the disk opens** | No new state: every record is of a copy that was acknowledged or read through. A backup from before a drain opens only once one thread has read it |

A copy that the file's former id has on record is not read, [unless the node has restarted since](bugs/b720-torn-copy-adopted-again.md). Another disk's record would not do: generations are counted for each disk, so a
torn copy can have the generation of a good one elsewhere.

An adopted copy is still the first to go as surplus, so undoing a restore costs the original nothing.

## The simulator

Its oracle used to excuse any loss on a disk that had been restored or cloned, and no original ever came back. Now half of them do, only damage excuses a loss, and
a new id needs a cause. The first 1,200 seeds had 162 new ids, 84 adoptions and 21 verified ones. Two failed, both because a drained disk had adopted a copy after it was
called empty. Refusing that would bring B272 back whenever the drain has not been cancelled. The oracle now asks instead that an adopted copy is never its object's only one.

With the rule broken, the first seed that was tried loses an object (`keeping_the_id_of_a_file_that_is_behind_is_caught`). The simulator's backups are never torn, so
only a story and a test with real processes show the need to verify.

## What it costs

One master and one node with 150,000 objects, from the end of the index's read until the disk is open. The builds ran alternately, three times each, on a busy machine.
6b3d1a5 is a release build, and the new one a development build.

| | 6b3d1a5 | Now |
|---|---|---|
| A restart | 0.04 to 0.16 s | 0.06 to 0.10 s |
| A restore of a backup that lacks one object | 0.10 to 0.15 s | 2.2 to 2.7 s |

Each adopted copy goes through the log, a page of 256 at a time. At first every mount read all of its disk's records twice, and on a quieter machine a restart took
0.07 to 0.10 s against 6b3d1a5's 0.03 to 0.06 s. The catalog now keeps each disk's highest generation, so a file that is whole up to there costs no such read.

The estimate was 500 lines fewer. `crates/core` without its tests lost about 130: 800 went, and the watermark, verification and the upgrade of old data came.

- Keys that only the original holds are `UNAVAILABLE` and no longer `MISS`, until it is forgotten. Its records take the masters' memory until then.
- A restored disk is no longer the witness that it was copied from. It could never vouch for later removals, but it used to be believed. So a restore of most
  witnesses, together with a restart of the masters, now needs the operator's word.
- An adoption writes nothing, so the log [keeps the last mount that adopted](bugs/b480-original-drops-adopted-copies.md). A file that missed it is behind.

An independent test (model-run) compared the second point with 6b3d1a5. Under `kvkeep up --nodes 1`, which restarts everything, a restore used to serve 6 of 6 earlier
objects. Now it serves none until `kvkeep resume`, and the same holds when the original is put back. Puts and removes go on. With three nodes and one restore nothing is hidden.
The cost was judged right: the old build let a file that it knew to be old vouch for the masters. Two tests had swapped a restart of all masters for a failover, so
`a_restore_needs_no_operator_if_the_masters_restart_later_or_the_original_returns` covers the restart again.

A disk also takes a new id if the masters have gone back in time, to a record whose copy it has since released. That loses nothing, and history was indeed lost.
The oracle had called it needless. It now allows it where a master holds such a record, and after a superblock has been damaged.
It also lets a swapped file's report drop a record that has already expired or been purged, since the lack of those puts no file behind.
A second review narrowed all three. One damaged superblock had excused every later new id of that disk. Both excuses for a new id now need a record that the file's index
lacks, or that was adopted. And a dead record may go only if it was written before the last swap.

## Old data

6b3d1a5's hidden records can't simply be dropped, since the original may still return, and the copy that has the id is not behind if it has taken puts. Before that disk's
next mount, `SetApart` moves them to a dormant namespace of their own, and the original's copies are then adopted as usual. The old commands keep their meaning, so a master
that replays them agrees with one that loads a snapshot.

## Zeroed slots in old files

[B42](bugs/b42-check-up-and-health.md) can't be fixed. Formats 1 and 2 wrote a slot only when its put finished, and counted neither slots nor entries. A file whose first put was
abandoned, and one whose first slot was zeroed later, can be equal byte for byte. Only the masters know the difference. So `check --disk` fails on any such file that has been used,
and says why. A script that tests its exit status is then never told that a damaged file is sound.

A model's review tried to refute this, and could not. A body without an entry shows nothing, since a put that was abandoned or evicted leaves one too. The mark in the
superblock is stored lazily, so it may be the same in both files. And a zeroed last slot leaves no hole, so no file that has been used can be passed.
