# Three ceilings of the masters

Each of these stood between a group of masters and billions of blocks, whatever its memory. 01da515b lifts all three.

## The policy's clock

Ages have 32 bits, and are held at 2^31. At 1.6 billion records that is less than one turnover of the cache, and an experiment with the wrap
scaled down had lost up to 15% of the hits.

| Option | Verdict |
|---|---|
| 64 bits | Not built. It costs 4 bytes a record, and a ghost no longer fits a word |
| Halve every age now and then | Not built. It is a pass over all records |
| **A tick takes one more event for each 8 million records** | A cache of any size turns over about a hundred times before ages are held. One under 8 million records is unchanged |

The hit rate was not measured at such sizes. The test checks the arithmetic, up to 2 billion records.

## The default for records

It was 200 million, which is 26 GB. So a master with 8 GB was killed before it evicted, and one with 512 GB evicted at a twentieth of what it could hold.
It is now what fits in three quarters of the machine's memory, or of its control group's if that is less. That is 201 million on 32 GiB.
A catalog of runs takes 141 bytes for each record that it counts as, and so 83% of the memory. Only the primary's limit counts, so a standby still needs as much memory as its primary.
That proved [too little slack](bugs/b823-the-record-limit-overfilled-memory.md), and the default has been halved.

## A returning standby held two catalogs (O9)

A standby that was sent a snapshot loaded it beside its old catalog. It answers nothing meanwhile, so the old one was of no use.

| Option | Verdict |
|---|---|
| Restart the process | Not built. It drops every connection, and the master then counts as recovering |
| Swap in an empty catalog | Not built. The clock, the tenants and the check of a recovery's signature all read the catalog while it loads |
| **Take the records out, and drop them before the load** | Those readers see what they saw before. Lookups are told to abstain first, or they would miss |

Three masters held 40 million blocks in runs of 200. One standby was frozen during the fill, and woken three snapshots later. One run each:

| MiB | When it was frozen | Its peak | The other standby | The load took |
|---|---|---|---|---|
| e063cba5 | 907 | 2,119 | 1,463 | 1.8 s |
| 30b11f72 | 1,152 | 1,673 | 1,443 | 1.0 s |

The 16% that remain are probably the lists from which the index is built. A snapshot that the standby is still writing also keeps the old pages until it ends.
A process test of the peak was tried first. At the 4 million blocks that a test can afford, it grew by 110 MB even with the fix, and took 25 s. So the simulator checks instead that no record is left when a load begins.

The load is faster because several threads now fill the pages of runs, while others build the records' index (fe0675fa). That was not timed apart from the reuse of the old catalog's memory.
