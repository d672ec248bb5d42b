# One tree of objects

**Problem.** A stored block is of use only if all before it are stored, so eviction must take a prompt from its tail. In 0.5.0 the tree that tells it so linked *copies*, and was only a
hint in memory. First copies linked to first copies, a repaired copy linked to nothing, and a snapshot held no links. That gave [B1979](bugs/b1979-snapshots-hold-no-chains.md), and
[B1980 and B1981](bugs/b1980-copies-outside-their-chain.md). Each earlier fix added a case to the pairing of copies, and left another.

**The rule.** Each record holds its parent's key, which the log always had. An object's copies form a ring in the policy, and only one of them, the anchor, has links.
[Whole subtrees](whole-subtrees.md) builds on this.

| Story, with 180 blocks and the quota lowered to a third | 0.5.0 | Now |
|---|---|---|
| Blocks behind a gap after a start from a snapshot | 12 | 0 |
| The same while a node with one of two copies is away | 4 | 0 |
| The same when heads have more copies than the rest | 48 | 0 |
| Blocks that load of the 13 of a slow save on such a head | 0 | 13 |

Those are each story's first seed on 0.5.0, and all four seeds now.

## Where the parent is kept

| Option | Verdict |
|---|---|
| Only in the policy, written into snapshots as ranks are | Not built. Links are read while they change, and an eviction of followers could not check them against anything |
| Eight bytes of the key | Not built. It saves 8 bytes of about 200. But the index hashes all 16 with a secret, and if it hashed only those 8, a tenant could aim its keys at one place |
| **The whole key** | A record grows from 64 to 80 bytes, and the policy's entry from 24 to 28. The byte that says whether there is a parent was padding |

The default record limit now allows 280 bytes a record, where it allowed 256. That is by arithmetic from [B823's peaks](bugs/b823-the-record-limit-overfilled-memory.md), which were not measured again.
A snapshot of an aged cache of chains grew from 41 to 58 bytes a record.

**No command's outcome depends on a parent.** One master may have started from a snapshot that has none, and another from the log. So nothing in the catalog reads a parent, except to store it.
A primary may choose other victims for it, but those go through the log.

## Records from earlier snapshots

Such a record's parent is *unknown*, which differs from having none. The log already tells the standbys of reads, and of saves of blocks that exist. Every master now takes the parents of unknown records from
those entries, so one load of a prompt is enough for all masters and all later snapshots. That needs no new command, and costs nothing on a master that has loaded no such record.
Finishing the upgrade takes a snapshot, so what a master has learnt by then is kept.

What is left is a prompt from 0.5.0 that is extended and never loaded. A save names only its parent, so nothing says what lies before that. The log takes 50,000 keys of reads a second, so under more a prompt
may need a second load to reach the standbys. Increments hold no learnt parents, so a restart before the next snapshot forgets them.

## What the simulator found

After each log entry, every master's ring must equal the object's records, and each object must be linked to the holder of the parent that the log named. Three guards show the check failing.

- **The prototype's 78 missing links** were one object in seed 1018 of `--keeps --racks`. Objects whose parents had gone waited in a list of slots, which followed a copy's move only while it had under 64 entries.
  A restarted master replayed hundreds of entries at once, and one of them moved such an object to another disk. My first guess, a move among the notes that the policy had not heard yet, changed nothing in that seed.
  The list is now a set that follows both.
- **A link to a block that had ended** (seed 7029 of `--keeps --packed --save-again`). The master remembers the last block saved, and did not forget it when that block alone was removed from its run. 0.5.0 did the same.
- The list of objects that wait for a parent was emptied whenever it held 16,384 parents. It now drops the older half. An object that it has dropped is linked by its next load.

## A start and a promotion

`kvkeep bench policy --puts 20000000 --start` loads the snapshot of a full, aged cache of branching chains. These are seconds of CPU on all threads, for two starts each, in release builds without LTO.
The three ran side by side on a machine with a load of 110 to 170 on 32 cores, so only the ratios mean much.

| Copies | 0.5.0 | Linking on all threads (866f1720) | And reading fewer records |
|---|---|---|---|
| 1 | 5.9, 5.8 | 10.5, 9.6 | 9.3, 8.6 |
| 2 | 5.8, 5.6 | 14.4, 14.3 | 11.0, 11.8 |

The prototype sorted all links and made them on one thread, and was not timed. Now a thread claims a parent's first child with one compare-and-swap, and only branches are sorted.
The last column takes a lone match in the index on trust, and reads an object's copies once and not once for each.

**So loading a snapshot still takes half as much CPU again, and twice as much with two copies.** What remains is a few cache misses for each record. By proportion, 60 million records add 0.3 to 0.5 s on 32 cores,
and 2.4 to 4.3 s on four. To hide that, the first turn of the policy could link from frozen pages while lookups are served. It would need a join of its own, since the index changes meanwhile, and was not built.

A promotion links nothing, since a standby has the tree already. It took 1.4 to 2.2 ms of the master's thread in all three builds.

## Hits

Percentages on the public trace, for 0.5.0 and then this release, as means of eight seeds of `kvkeep bench policy`. The bar was 98% of 0.5.0's hits. **The smallest sizes miss it.**

| The cache's size, over all blocks | 1% | 2% | 5% | 10% | 20% |
|---|---|---|---|---|---|
| One disk | 10.66, **10.06** | 15.33, 15.26 | 23.25, 23.20 | 29.71, 29.69 | 34.48, 34.48 |
| 16 disks | 9.84, **8.87** | 14.73, **14.27** | 22.93, 23.08 | 29.70, 29.75 | 34.43, 34.47 |
| 16 disks, `--evict-ahead` | 8.70, **8.37** | 13.78, 13.78 | 22.39, 22.54 | 29.33, 29.43 | 34.19, 34.22 |
| One disk, `--run-blocks 24` | 10.30, **9.85** | 14.71, 14.68 | 22.78, 22.82 | 29.57, 29.57 | 34.44, 34.44 |
| 16 disks, with both flags | 6.61, 6.48 | 12.50, 12.49 | 22.08, 21.93 | 29.10, 29.14 | 34.21, 34.20 |

At 2% on 16 disks, 4.6% of the stored blocks lay behind a gap, and now none does. The whole loss is the hold of two seconds. A cache of 1% is written over in about 25 s, so the hold takes a large part of it.
This benchmark loads and saves a prompt in one instant, so it shows the hold's cost and none of its gain. These are means of two seeds at 1%:

| Change, by itself | One disk | 16 disks | With `--evict-ahead` |
|---|---|---|---|
| No hold | 10.59 | 10.04 | 8.65 |
| Followers are not evicted at once | 10.09 | 8.93 | 8.37 |
| The hold takes at most a quarter of the cache | 10.06 | 9.49 | 8.64 |
| At most an eighth | 10.48 | 9.96 | 8.80 |
| An eighth for unread blocks, and half for loaded ones | 10.54 | 9.18 | 8.55 |
| A prompt's last block is not held | 10.08 | 8.86 | 8.45 |

Only an eighth meets the bar, and with the prototype a third already brought B470 back. A prompt that is cut between two steps was judged worse than these hits, so the cap stays at half.
