# Where the on-time share went

## The problem

The share was 97.5% against a target of 99%, and 97.9% with no fault. The guess was that a chat's next turn outruns its
save. `bench replay` now puts every lost byte down to one cause, by the block at which the prefix ended. Over nine runs on
8-core machines, with and without a failover, in percent of LRU's bytes:

| Late | Cut short | Being saved | Not yet offered | Evicted |
|---|---|---|---|---|
| 0 to 0.12 | 0 | 0.5 to 1.4 | 0.3 to 0.9 | 0 to 0.05 |

One earlier run scored 94.5%, with 2.3% late and 2.4% not yet offered.

So the guess was a little over half right. The rest was lost before the save had begun, while the earlier request was still
loading or computing. In one run with 1.8% lost, all but 0.14% was saved within 40 ms of when the prefix's head was due, and a
load has 100 ms to spare.

## Options

| Option | Result |
|---|---|
| Faster saves | Not built. A median save took 8 to 12 ms, and the load and compute before it longer |
| The primary holds the lookup until the commit | Not built. It delays the head's reads, and looks like a silent primary |
| Every load looks again once its head is in | Not built. Nearly every prefix ends in a miss, so it doubles the lookups |
| The primary says that the key has a reservation, and the client asks again (d201ac4) | 98.0% became 98.3% in one pair of runs. Waiting moves the loss on to the next turn |
| It also says so of a key that another prefix has just missed (c2966a6) | 99.3 to 100.0%, with a worst second of 92 in most runs, probably because one 50 ms wait for a long save ran out |
| The same, waiting 75 ms (abfc083) | Kept. 99.4 to 100.0%, and the worst second is over 96 in seven runs of nine |

The hint is one more answer after the miss. Earlier clients never read that far, so the wire version stays.

The replay computes a block in milliseconds. An engine that takes longer than the wait gains nothing from the second hint and
would pay 75 ms for it, so a client stops taking hints while they fail. No engine has been measured with it. One that asks
`match_prefix` first and loads only what matched never waits.

## What is left

With the primary frozen, nothing is saved for about 400 ms, and the LRU cache saves meanwhile. At 140 requests a second that
costs a tenth of that second's bytes. The saves that pile up also push the replay past the buffers that it touched beforehand,
and a request then spent up to a second on page faults before its load began. One run at 110, on a busy machine, took
six seconds to recover from such a backlog, and scored 80%. With an election timeout of 100 ms the worst second was 99.2% in one run, but false
failovers were not measured at that setting.

## Saves on a full link

The rule that saves keep two streams while loads wait did little when the network was the limit: the client's patience grew with
its transfer times, so nothing looked overdue. Sixteen writes shared the link, each ran into its deadline half done, and an uplink
of 80 MB/s saved 10 to 20. Now a window halves on absolute signs of crowding, and stale writes go to the back, as loads do.
Saves then carry 60 to 70 MB/s, and loads twice what they did. Loads on a shared link of 250 MB/s are still nearly all late,
since on time means 1 GB/s. The window's least is one and not zero, or a slow link would never save at all.

## One large put

A put of 256 MiB moved 4.5 to 5.0 GB/s where one raw TCP stream moved 3.7 to 5.5, so more threads at either end have little
to gain. Several connections would need a new request, and a node that admits one grant in parts. That is a new wire version
for objects six times the largest that kvkeep is sized for, and a batch already uses many connections. It was not built.

## The gets that missed

One overloaded run of `python_io.py` missed 30 of 304 gets, on disks meant to be too large to evict. Starving the whole machine
brought strained disks and one eviction. Pausing two of the four nodes for 600 ms in turn brought the symptom, in both of two
tries: 22 of 224 gets missed, and 48 of 256. Puts avoided the two strained disks for ten seconds, and the others filled and evicted
while the cluster was a third empty. Every object was accounted for by the primary's count of evictions, and none was lost
or corrupt. The benchmark now prints those counts when it fails.

## The dormant disk

It took 627 ms to open where a restart inside the lease took 271, through the same steps. The difference is the wait before it.
These virtual machines give free memory back to their host after two seconds, and touching 128 MiB of huge pages then took 410 to
540 ms, against 130 to 250 straight after. Clearing new pages was the top entry in a profile of the restart, in the node and the
primary alike. The node now reads its index without two lists of every entry beside its table, and peaks at 75 MB where it
took 116. Any gain in time is within the noise: the medians of series were 128 to 553 ms before, and 161 to 463 after.
