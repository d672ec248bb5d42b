# Levels, and rolling upgrades

**Problem.** Every release stopped all workers and servers together, with no way back. [The wire](wire-encoding.md) can now grow, but a new release
would still write logs and disks that the last one can't read.

## When may the level rise?

The first two options were rejected on paper.

| Option | Against it |
|---|---|
| By itself, once every server is new | The last restart would end the chance to roll back, just when the release first has all of the load |
| On an operator's word, judged by what the primary has in memory | A failover forgets the dormant disks, and a mount that is already in the log slips past |
| **On an operator's word, judged again by the log** | One more command for each mount |

- **Disks.** The log holds the release of each disk's latest instance. A raise is void if a mount came before it whose release is old or not yet logged.
  A mount that comes after it is refused before its fence. The fence carries the level, so a node knows it before it writes.
- **Masters.** Their releases come from the handshake, and are not logged: a master can be put back without any entry, so the log would prove nothing.
  Finishing needs every member to be heard. One that is put back just then stops when it applies the raise, like one that returns later.
  Two phases would not close that gap, since the last of them has it again.
- **Dormant disks** hold up the finish, but thousands of departed lenders would do so for a week. `--skip-dormant` is safe, since they are refused until they are upgraded.
- **A new cluster** takes the lowest level among the masters that can be heard. A lender's word never sets the target.

## What tests it

The feature `next-release` adds fields to three messages, a request, a log command, and a field in the snapshot and in the superblock. A feature shares the compiled
libraries, where a `--cfg` would rebuild them. On a busy machine its build took 57 s (7 CPU minutes), and `scripts/test-upgrade` 10 to 18 s. It passed in nine
random orders. The same build goes through the chart's steps and systemd's.

`kvkeep-sim --upgrades` passed 2,000 seeds with 5,973 finished upgrades, and catches the removal of either check on mounts. The process test found one fault: a lender was counted as two clients.

A real engine's keys depend on its machine, so no whole key can be recorded. `test_released_keys.py` records the derivation, the names of the facts that each adapter
adds, and the lists of what it leaves out. It would miss a change in how one of those facts is computed, other than the digests of settings, weights and vLLM's chunks.

## The on-time share

`benchmarks/rolling_upgrade.py`, on release builds of d6ff1228 without LTO: three masters and eight nodes of 1 GiB, with TLS, on loopback and tmpfs, for 60 s. All but the first row have
`--rate 50 --traffic mixed --block-size 1MB --max-blocks 64`, which offers 1.3 GB/s and fills the cache a third of the way in. Runs with and without an upgrade alternated. No byte was wrong.
**The machine's load was 50 to 90 on 32 cores,** so the low figures on both sides are largely its doing.

| Restarts in 60 s | With the upgrade | Without |
|---|---|---|
| 33 (forward, back, forward), on chat traffic of 0.18 GB/s with room to spare | 99.6% | 100.0% |
| 33 | 96.8%, 95.5%, 93.9% | 99.4%, 99.6%, 99.8% |
| Only the masters' 9 | 99.9% | |
| Only the nodes' 24 | 96.6% | |
| 11 (forward once) | 99.3%, 87.5%, 98.6% | 94.7%, 98.8%, 99.7% |
| 11, with `--copies 2` | 95.4%, 96.4%, 96.1% | 96.6%, 96.3%, 96.0% |

**On an idle machine, one pass forward meets the target of 99%.** At 5753a2e7, with the same flags and 11 restarts, seeds 701 to 703 had 99.1%, 99.3% and 99.3%, and worst seconds of 89%, 93% and 95%.
Seed 701 had 100.1% with no upgrade. The four ran side by side, and no byte was wrong. Rolling back was not measured again, so its miss stands.

On the busy machine `bench replay` blamed much of the loss on eviction, and we first suspected that restarted masters forget what is hot.
They don't: it also counts as evicted a block whose node is away.

The limit is the node's restart. With one copy and eight nodes, one absent node cuts most prefixes, and each restart cost about 85 ms of the whole cluster's hits. By that figure, 99% needs
over 8 s between two nodes of this size. A node with millions of objects is [away for longer](node-restart.md). With two copies the upgrade's cost is within the noise, but the cache holds half as much.
The next thing to try is to have the new process read the index while the old one still serves.

## Level 3

Snapshots and increments of version 12 end each row with its [parent](one-tree.md). The prototype marked such sections with a bit in their count of rows, whatever the level. Now the version says so, and follows the level.
At level 2, a test compares a snapshot and an increment, byte for byte, with what 4de68609 wrote after the same commands. The log gains `Led`, which is proposed only from level 3 on.

An increment of version 12 may follow a snapshot of version 11, so one copy of an object can know its parent while another does not. The copy that knows it becomes the anchor.
A master takes a snapshot when the level rises. Otherwise a restart would lose the parents of all that was saved during the upgrade.

The fixture of version 11 had no chain, run, keep or spare. `version-11-chains.tar.gz` has them, and was written by 4de68609. Raising the level broke no story: the same 21 failed that failed in the prototype.
