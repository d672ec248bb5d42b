# The audit of 0.4.0

Does a record of what clients sent and got bear out the promises, through faults and upgrades? A model that wrote none of the code checked.

At cce27b73, 11 runs recorded **13,293,911 results with 4,420,428 hits, under 2,067 faults and commands. There was no wrong value, loss or overlap.**
It found one lesser bug: [`status` can be stale](#what-it-flagged).

## Method

It extended the recorder of the [earlier audits](audit.md), which is not in this repository. A run has three or five masters, four nodes, four workers
and two lenders, each in its own network namespace, with TLS, local caches and peers. Every put has bytes of its own, and every byte that is read is checked.
For 100 to 150 s, storms of many faults take turns with single faults and calm. Then the keys are read back, and those with copies again with each host and each rack down.

Each run began on a release build. During its storms it rolled to a development build of the next release, back, and forward again, and then finished the upgrade.
Steps that the storms left were taken one by one under load. One worker stayed on the old release. The disks were on tmpfs, and the machine was shared.

| Seed | Kind | Masters | Packing | `keep` | `encrypt` | Racks | Results | Reads that hit |
|---|---|---|---|---|---|---|---|---|
| 8304 | No fault destroys data | 3 | | | | | 1,000,753 | 75% |
| 8305 | The same | 5 | on | | | on | 1,484,500 | 75% |
| 8308 | The same | 3 | | | on | on | 1,321,900 | 75% |
| 8303 | The same | 3 | on | on | on | on | 1,005,642 | 72% |
| 8327 | The same, with slow nodes | 5 | on | on | on | on | 1,159,925 | 74% |
| 8306 | One host's disk returns old, empty or damaged | 5 | | on | | on | 1,238,089 | 75% |
| 8302 | The same | 3 | | on | on | on | 1,157,608 | 72% |
| 8311 | The same | 3 | on | on | on | on | 1,554,906 | 77% |
| 8307 | All masters go back in time, or are restored | 3 | on | on | | | 1,034,050 | 63% |
| 8309 | The same | 5 | on | | on | on | 1,299,682 | 62% |
| 8319 | Small disks, at the record limit | 5 | on | on | on | | 1,036,856 | 59% |

Packing has no switch. With it off, workers use `put_many`, and the dumps must show no run. The load removes keys and floods quotas on purpose, so some reads must miss.

| Faults and commands | Count |
|---|---|
| Kills and restarts, pauses | 240, 301 |
| Cut, lossy, slow or reset links | 286 |
| A rack is killed, frozen or cut off | 67 |
| An old, empty or damaged disk: a master's, a node's or lender's | 41, 22 |
| A disk is held in quarantine | 10 |
| Lost history, restored backups | 2, 4 |
| Rolls forward, rolls back | 284, 142 |
| Finishes that came too early, real ones, old releases started afterwards | 11, 11, 22 |
| Damage to a local cache | 387 |
| Drains, purges, quotas, snapshots, handovers and other commands | 237 |

## The promises

The README's first five are those of the original brief. None of these cases broke its promise.

| Source | Promise | Checked by | Cases |
|---|---|---|---|
| 1 | A get gives exactly a put's bytes | Every byte read | 4,465,376 |
| 1 | Never an earlier value | The order of each key's calls | 4,462,340 |
| 2 | No overlap | Dumps under load, with 10 million extents | 1,296 |
| 3 | A disk that is not rebuilt neither serves nor allocates | Calls on its keys, and polls of its puts, while clients can reach it and the new primary can't | 1,933 and 50 |
| 4 | No foreign byte in a buffer, and no byte after the call | Marked buffers of reads without a hit, and a second look later | 1,815,595 and 343,063 |
| 5 | A lender that restarts keeps its objects | Answers about its puts, over a lease after it died | 194,901 |
| 6 | Nothing goes without a cause | Each answer about a saved key | 4,163,403 |
| 7 | An old or empty disk catches up first | Those answers that span a master's bad disk, and a node's | 821,140 and 885,615 |
| 7, backup | Masters that lack history answer nothing | Calls to a stale majority, or before `recover` | 7,760 |
| Backup | A restore keeps the cluster's id and quotas | `status` | 4 |
| Packing | All of this holds for each block | Hits of blocks that were saved together | 2,307,189 |
| Packing | Each block has its own status | No refused value is read, and no stored key is `SAVED` | 2,007,870 and 466,142 |
| Keep | The block and those before it stay for their time | Answers within a keep, during floods. After one, 111,425 missed | 137,316 |
| Pins | A pinned object is not evicted | Answers about one, at a full quota | 70,544 |
| Encryption | Disks and local caches hold no plaintext | Searches of every file for a tenant's marker | 18 |
| Encryption, security | Each tenant is a key space, and so is `encrypt` | They use the same keys with other bytes | Every hit |
| Racks | Two copies outlast any rack | Reads with each rack's disks down | 242,193 |
| Upgrades | No object is lost | Answers about a key that was saved before a step | 1,274,589 |
| Upgrades | An early finish is refused, and so is an old server after the finish | The command's answer, and the server's exit | 11 and 22 |
| Security | A purge erases | A search of every file. One flag is explained below | 11 |
| Security, limits | Bad keys, sizes, copies and credentials are refused | Such calls | 99 |

## What it flagged

| Flags | Seed | Cause |
|---|---|---|
| 1 | 8311 | **`status` was stale.** After a drain, it showed the disk with 1,680 objects and not draining. The node's log shows that the disk was empty. A primary that had been frozen through a failover woke at that instant |
| 22 | 8319 | Blocks with two copies were `UNAVAILABLE` with one host down, in a full cache. All were the lenders' tenant's, and a lent disk evicts its copy alone. That is the likely cause: a run with no lender (8335) had none in 27,764 such reads |
| 1 | 8319 | A purge left bytes in a disk file. The recorder had given one node two files of one disk, and the node had refused this one by name. A purge does not reach copies of a file |
| 3 | 8302, 8307, 8308 | `UNAVAILABLE` as documented: two commits were under way as the primary changed, and a key was replaced during a read |

No majority confirms `status`, as one does each lookup. To see it, freeze the primary, set a quota, freeze the other two, and run `status` as the first wakes.
In 7 of 12 tries it named the old primary, showed the old quota and exited with 0. With the other two running, or one restarting, it did so in none of 24. It is not fixed.

A trial of the unchanged recorder (seed 8300) is left out of the counts. Its two flags were an early end under a `recompute_rate`, and a lender that got SIGHUP,
most likely because the shell that started it ended while it was frozen.

## What the checker had missed

| It | Now |
|---|---|
| Had its objects of 2 to 40 MB switched off | They are on, though they gave only 1,556 hits |
| Let a failed read leave part of a removed value in the buffer | That is a violation |
| Excused a broken keep after any damaged disk, even with two copies | Only with one copy |
| Excused every single copy's loss when a node's disk came back old or empty | A new fault also brings the original back, and excuses nothing |
| Passed a run with a single hit | A fifth of the reads must hit |
| Had no direct test of promise 3, a stale majority, racks, backups or upgrades | It has |
| Allowed a block that was `DECLINED` under `keep` to be stored, which the manual denied | There were 5,928 hits of such blocks. The manual is corrected |

Some rules became looser. Lateness and needless `UNAVAILABLE` are printed and fail no run, and loads with a `recompute_rate` may end early.
After these runs, the first two causes above joined the printed kind.

## The checker can fail

It caught all 70 violations that were planted in made-up records, and all 154 answers that were changed in the real ones. Then the product was broken on purpose,
in a build that was never committed. With nothing switched on, that build drew no flag in 674,708 results.

| Promise | Mutation | Flags, among others |
|---|---|---|
| 1, packing | A removed block stays in its run | 102,750 earlier values |
| 1 | No majority confirms a lookup | 2 false misses |
| 2 | A disk opens with an empty free map | No overlap in a dump. The masters' own assertions stopped them |
| 3 | A quarantined disk serves | 440 answers in quarantine |
| 1, 4 | Neither node nor client verifies | 233 reads with wrong bytes |
| 5, 6 | A restarted disk's report drops 20 records | 160 losses |
| 7 | A restarted master votes at once | 5,981 losses and 8 earlier values |
| Keep, pins, encryption, racks | In one run: keeps last half their time, pins are not sent, nothing is encrypted, and copies ignore racks | 1,455 broken keeps, 429 broken pins, plaintext of both tenants, and 863 reads that needed the lost rack |
| Upgrades | `finish` ignores who is behind | The early finish, and 10 exits |
| Backup | `recover` keeps a stale log's records | 509 earlier values |

The second was only just caught, so the recorder is weak at faults that last milliseconds. The simulator is the better test of those.
The third was tried three times, twice with one assertion taken out. The first try hung the recorder, whose last reads now have a time limit. The others failed
because the masters had stopped. So **the rule for overlaps has caught only planted records.**

## Further runs

Only one of the 11 runs had an old node disk with no loss excused. Seed 8343 added three, with 1,142,974 results and no flag.

At 99ae5d84, four runs of a development build with fresh seeds recorded 3,032,842 results and 1,054,351 hits under 592 faults and commands, with no flag.
That was before the fixes for B810, B811, B813 and B814.

## Not covered

- Power cuts, real drives, wrong clocks, several machines, scale and the engines.
- Objects over 40 MB, keeps over 25 s, the end of a pin after 30 minutes, and the limits on connections, disks and tenants.
- A real next release, or an upgrade from 0.3.0. The stand-in changes little beyond its formats' versions.
- Hostile clients, the cipher's strength, and what crosses the wire. Only a flagrant lack of encryption would show.
- Overlap between dumps, which came about once a second, unless it spoiled a read.
- Loss of an object that may be evicted anyway, or of a single copy from before a destroyed disk.

## After the last fix

Four runs with fresh seeds on a development build of 3e83671b recorded 3,701,011 results with 1,371,298 hits, under 555 faults and commands. No promise was broken.
One call was `UNAVAILABLE` under a single fault, which was not traced.
