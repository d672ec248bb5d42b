# Many machines

These runs are of version 0.2.0. Its `--spread` and its rule for hot copies have since been [replaced](using-every-link.md).

Everything had been tuned on loopback, where no packet is lost and a connection costs microseconds. We ran it on up to 145
virtual machines to see what that had hidden. Their network is a tunnel in user space, with a round trip of 2 to 3 ms, and
their processors differ by up to a factor of two. [Figures](../docs/figures.md) has the current results.

## Measuring

`bench io` stopped its clock to check bytes, and nothing kept its rounds in step across machines, so one client's pause would
have counted as another's speed. It now has spells that begin on the wall clock. The machines drift too: the same four nodes
gave 250, 211 and 192 MB/s each within half an hour. So every run is followed by plain TCP in the same pattern.

## Scaling

We expected uneven placement, slow machines or handshakes to cost throughput at 48 nodes. Throughput stayed level, at 78 to 96%
of plain TCP, and we changed nothing for it. That is weak evidence about fast nodes: the network gave out at 300 MB/s a machine.
Nor did we reach the size at which a client's 256 idle connections no longer cover every node.

The p99 of 300 ms at a light load looked like TCP's least timeout of 200 ms. It wasn't: six nodes counted three timeouts in a whole
run, and plain TCP had the same tail.

Under saturating puts, none to 0.4% started over on 4 nodes, and 0.4 to 0.6% on 43 and 48. A write that makes no progress for
500 ms goes to another disk, and plain TCP's p99 was about that long. We left it: it wastes under 1% of the bytes, no put failed,
and a longer wait would slow every save that meets a frozen node.

## Lost packets

With a 5 ms round trip and 1% loss, loads of 4 MiB had a p99 of 1.1 s. Linux resends a lost opening packet only after a second,
and a client opens connections as it goes. Any other packet with nothing behind it waits at least 200 ms.

| Option | Verdict |
|---|---|
| Tell operators to tune their hosts | Defaults should be right |
| Connect to every node ahead of need | Not built. A stopped read closes its connection, so dials would still lie on the path of loads |
| Dial again beside an unanswered dial, after 25 ms and then twice as long each time | Kept. It also tries a host's other addresses sooner |
| Ask for a least timeout of 20 ms on each socket | Kept at first. It needs Linux 6.15, and older kernels keep their own |
| Ask for 50 ms | Replaced it. A peer without the option may delay an acknowledgement by 40 ms. On loopback, of 100 messages that had no reply and followed a run of requests, 20 ms resent all 100, and 50 ms none |

We measured redialling and 20 ms together, one run each on 43 nodes. The two builds also differ by a few unrelated commits.

| | Before | After |
|---|---|---|
| Median and p99 of a load, ms | 77 and 1,100 | 73 and 266 |
| Puts, MB/s a client machine | 74 | 112 |
| Puts that started over, of 1,024 | 5 | 0 |
| Lookups that the standbys had to answer | 25 | 9 |

The election timeout of 300 ms, and the 900 ms after which a node is silent, never fired falsely, before or after.

## Faults

Real power loss, partitions, freezes, clock jumps, bad disks and replaced machines gave no violation. The runs were minutes long,
so they show that the syncs are in place, and not that rare races are absent. Two results misled us at first:

- One check reported thousands of violations, because one of the three recorders' histories had not been copied. With all three
  it reported none. The checker can't tell a missing history from a wrong answer.
- Two replays scored 100%, with a median of 4 ms. They had run on a cluster of their own: `bench replay` ignores `KVKEEP_MASTERS`
  on purpose. We ran them again with `--masters`.

## Again, after the master and the client were redesigned

The recorded load sends a few thousand requests a second, and the primary's threads work differently above 60,000. So we added
`chaos crowd`, and ran the faults and an upgrade at 80,000. Neither gave a violation.

### A lost packet looked like a full link

The client had learned to halve its writes whenever one read ran for 50 ms. At a 5 ms round trip, two resent packets take that
long. Saves then ran one at a time, each waiting out its own losses, and the next turn of a chat missed blocks that were still
queued. `benchmarks/far_link.py` showed it at 3% loss, with 60 requests a second. At 1% it hardly showed.

| Rule | Busy machine: on time, blocks not saved of 7,500 | Two idle machines: on time | The same: not saved |
|---|---|---|---|
| No window (`e05078d`) | 87%, 0 | 93 and 95% | 0 and 0 |
| Any read over 50 ms | 69%, 635 | 79 and 90% | 201 and 0 |
| Unless the last read to end on another node was quick | 67%, 689 | | |
| 150 ms while reads average under 50. Kept | | 91 and 96% | 0 and 0 |

We tried the third row first, and it changed nothing; one rival is presumably too small a sample. The average works because a full link
slows most reads. It may cost a little where the window is needed: `full_link.sh duplex` gave 38% on time in both runs, against 40
and 44%, and `shared` gave 4 to 6% either way. Both moved about the same bytes as before.

Giving up on a lagging node did not misfire much: 2 of 11,258 loads with no fault, and 6 of as many across a failover.

### Clocks

One check reported 24 stale values and 6 vanished objects. We had told it that the recorders' clocks were within 20 ms, from
habit. A UDP exchange between the four machines showed two of them 31.6 ms apart. With each history shifted by its measured offset,
the check passes at an uncertainty of 1 ms, which is stricter than the one that failed. Measure the clocks.

### Not explained

With 41 nodes and 41 clients at saturation, kvkeep moved 77% of what raw TCP did, where the other sizes gave 85 to 91%, and
its p99 was the only one above TCP's. It is one run, and we did not find the cause.

## At the target's size

We ran 400 node processes, 500 lending clients and up to 86 million objects on 48 machines, at the fleet's peak rates.

### Eight keys in 86 million

The first run's final check missed 8 acknowledged keys. No log named a lost copy, and every node had reported its whole disk since.
The keys belonged to three machines, up to four to a worker, which is how many hot copies the primary makes at once.

Earlier, an overload had made reads late on many nodes. A hot object's extra copy avoids late nodes, so it can go to a lent
disk. When the object cooled, the primary kept whichever copy came first in its catalog, and we had since forgotten the lent disks.
A test reproduced this, and the copies on nodes are now kept first.

The cluster was gone by then, so this is the likely cause and not a proven one. The second run lost nothing, but made no hot copy.
The check had only counted its misses, and now logs each key and answer. Keep a cluster until its check has been read.

### The primary's packets

With 160 clients at peak, the primary's tunnel already took 80% of a thread, for 28,000 packets a second inward. With 960 clients and
500 lenders, the primary fell seconds behind before any fault, and 16% of keys were on time. Killed lenders could not mount until the
traffic stopped. We take that for the tunnel's limit, though the primary's core thread may have had a part. The published runs
therefore have 160 clients beside the lenders, and the design's 6,000 were not tried on separate machines.

Then all 500 lenders read back their keys at once, with 2.5 million in flight. Every master paused for up to a second at a time, and the
primary changed four times. That was the product's fault: the core thread waited for the catalog's lock twice for each log entry.
After the fix, on other machines, the same sequence gave 94% on time and no failover.

### Failover beside 200 remounts

| Run | Fault | New primary | Every disk open | On time, in the 30 s around it |
|---|---|---|---|---|
| First | Killed | 0.15 s | 5.6 s | 90% |
| Second | Killed | 0.16 s | 4.6 s | 93.5% |
| Second | Frozen | 0.46 s | 4.7 s | 94.8% |
| Third | Killed | 0.17 s | 2.7 s | 96.0% |
| Third | Frozen | 0.42 s | 3.1 s | 92.5% |

The election is not the cost. A third of the disks restart, and their objects are unavailable until they have reported 20 million
copies. Those reports share the primary's tunnel with the traffic, and it ran at 85% meanwhile. Reads were also late for a few
seconds while the killed master caught up.

The third run, at `03ae803`, had [short reports](mounts-and-identity.md#reports-were-too-long). We gave its nodes' machines too little memory: a disk file on tmpfs
takes its whole size at once, which left 200 MB. Even without a fault only 98.0% of keys were on time, and after the failovers the kernel killed 13 nodes. Of 70 million
acknowledged keys, 2% were then unavailable, and none was a miss or wrong. The check could not be finished with every node up.

On that cluster, at its record limit and beside 300,000 gets a second, 480 prefixes in flight gave 143,000 puts a second. Offered 880,000, it saved 121,000.

### Slow links

These machines can fill 1 Gbit/s a node, at which a large load can't meet 1 ms for each MB. The sweep allowed 20 ms, with
`--on-time-rate`. At its best kvkeep delivered 1.5 to 2.6 times Mooncake's bytes on time, of which compression gives 1.47.

Its share fell below 95% while the links averaged only 20 to 50% full, and at one light load on 48 nodes it was behind Mooncake's,
93.4% to 94.8%. We suspect that a prefix's two nodes fill while others idle. We did not test a wider `--spread`.

### An upgrade that seemed to lose one object

We listed a full cluster's keys, upgraded it, and missed one. The dumps before and after were identical, and no disk had an entry for
that key. Another worker had still been saving, and so evicting, while we made the list. With the workers in step, nothing was missing.
