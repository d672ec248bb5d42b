# One group's slice of the fleet

Model-written.

## The question

[At full scale](full-scale.md), one group of 0.4.0 was 37% on time through a frozen primary, and 2 to 18% through a wave of restarts. That rig lost 4 to 9% with no fault, so both may have been shortages of headroom.
With eight groups, do 6,000 clients stay 99% on time through a frozen primary, and 97% through a killed one and the restart of half of the nodes?

One machine can't say, since it carries neither 6,000 clients nor their 300,000 connections. The smallest cluster that can is one group of the eight: three masters of 8 cores, 50 nodes of 4, and 25 machines of 6 for the clients.
That group hears of every prompt, and carries an eighth of the loads, the saves and the 60 million objects.

## The rig

`benchmarks/full_scale.py --traffic slice --nodes 50 --racks 10 --clients 6000 --records 7500000` ran the wide build of e585c4fd, which has no extra copies and no groups. Bodies are 512 bytes, and disks and logs were in memory.
The group was offered 37,500 gets and 10,000 puts a second. The probes' stand-in was 9,375 lookups a second of 32 keys each. A load touched five nodes.
The machines are virtual, and joined by tunnels in user space with a round trip of 2 ms. Their processors differ by up to a factor of two, and their hosts took up to 62% of a machine in a step. It cost 48 core-hours.

## Measured

Twelve steps of 15 s ran in one go. Each figure is the percent of gets that came within 100 ms. No byte was wrong, and all 9,333,044 acknowledged keys were read back.

| Through | On time | Of the rest, unavailable | Target |
|---|---|---|---|
| No fault | 99.8, **99.1**, **64.8** | 0, 0, 7.9 | 99.5, or the rig is too small |
| A frozen primary | **97.8**, 99.7, 99.6 | 0.5, 0.0, 0.3 | 99 |
| A killed primary, and half of the nodes restarting at once | **96.3**, 97.8, **95.0** | 1.0, 1.4, 1.6 | 97 |
| The same, with the restarts spread over 5 s | **95.8**, 97.2, **96.4** | 2.9, 1.8, 1.5 | 97 |

**Neither collapse came back.** Each fault's cost ended within a few seconds, with 45,000 dials a second under way. But only the first quiet step passes the rig's own bar, so the misses of a point or two can't be told from the rig's noise.

- **The keys that were unavailable are kvkeep's.** A node is away for 212 ms at the median. A load waits for its disk only once that has mounted again, and then for 90 ms. A second copy would cover those.
- **A promotion kept the disks in quarantine for 53 to 80 ms** in the first freeze, and 7% of that second's lookups were unavailable.
- **The last quiet step is a slow primary.** Its host took 51 to 67% of its CPU for nine seconds. It said that both standbys lagged, though they were nearly idle, and it kept its role. In one second no get was on time.

## Where the time goes

| | Half | 90% | The last | The limit |
|---|---|---|---|---|
| From a node's kill until its index is read, in ms, over 150 restarts | 75 | 122 | 331 | |
| Until its disk is open again | 212 | 298 | 883 | About 85, which is the median start and five round trips |

The slowest tenth of the restarts were on machines that lost 11% of their CPU at the median, where the others lost 2%.

| In the first quiet step | Median, ms | Slowest 1% | The limit |
|---|---|---|---|
| A lookup | 7.2 | 43 | 2 to 4: a round trip, and one more among the masters |
| A load of 32 blocks | 14 | 69 | 4 to 6: a lookup and a read |
| A save of 32 blocks | 31 | 120 | 8: reserve, write, commit and the log's round |

| Percent of the time in that step: half of the machines, 90%, and the last | kvkeep's own code | Kernel and tunnel | On disk | Taken by the host | Waiting for requests |
|---|---|---|---|---|---|
| Masters | 6, 8, 8 | 25, 25, 25 | 0 | 5, 10, 10 | 61, 68, 68 |
| Nodes | 2, 2, 3 | 6, 9, 11 | 0 | 3, 17, 28 | 91, 96, 96 |
| Clients | 3, 4, 5 | 11, 14, 15 | 0 | 4, 30, 34 | 83, 88, 88 |

So the machines mostly wait, and sending costs three to four times what computing does. Each master handles about 100,000 packets a second, and eight of every nine lookups are the probes' stand-in.

## The second question

Since that run, objects that are read get extra copies, a slow primary gives up its role, and clients dial a dead master once. Do those remove the unavailable keys of a wave and the collapse under a slow primary?
The same 78 machines are the smallest cluster that can say, for the reasons above.

The wide build of a commit from before [the tracing of a fault's losses](tracing-a-faults-losses.md) ran the twelve steps with extra copies, and then with `--extra-copies 0` on the same machines. That cost 82 core-hours.
No byte was wrong, and both runs read back all of their 9.4 million keys.

| Gets on time, in percent | With extras | Without |
|---|---|---|
| No fault | **97.9**, **96.2**, **98.1** | 99.6, **99.2**, **99.2** |
| A frozen primary | 99.3, **93.4**, **96.3** | **95.7**, 99.3, **98.2** |
| A killed primary, and half of the nodes restarting at once | **89.3**, **85.0**, **85.0** | **93.2**, 97.5, **95.1** |
| The same, spread over 5 s | **90.1**, **94.9**, **94.0** | **95.0**, 97.6, **92.9** |
| The median lookup, load and save, in ms | 12.5, 30, 57 | 7.3, 22, 40 |

**The guess was wrong: extras made it worse.** These loads choose evenly among 7.5 million objects, so nearly every object that is read wants a copy, and few are read again.
The primary may order 5,000 a second, which is half as much again as its puts, and it twice named itself saturated. The hosts also took more of the masters in that run, 4 to 25% at the median against 1 to 8%, so not all of the gap need be the extras'.

The collapse under a slow primary did not recur. One primary handed over, and the worst quiet second was 90%.

## The third question

Disks that are in no trouble now get an eighth of that rate. Does that end the cost?

**It does.** One more run, on other machines of the same sizes, also had the fixes of that tracing, so the gain is not the lower rate's alone. It cost 49 core-hours. No byte was wrong, and all 9,364,364 keys were read back.

| Through | On time | Late | Unavailable | Target |
|---|---|---|---|---|
| No fault | **99.2**, **99.1**, 99.5 | 0.8, 0.9, 0.5 | 0 | 99.5, or the rig is too small |
| A frozen primary | 99.4, **97.9**, 99.8 | 0.6, 1.9, 0.2 | 0, 0.1, 0 | 99 |
| A killed primary, and half of the nodes restarting at once | **94.8**, 97.1, 97.3 | 2.9, 1.8, 1.2 | 2.3, 1.1, 1.4 | 97 |
| The same, spread over 5 s | **96.6**, **96.6**, **95.6** | 2.1, 1.9, 3.2 | 1.3, 1.5, 1.2 | 97 |

The median load took 22 ms, as it did without extras. The hosts took 4 to 26% of the masters at the median, which is as much as in the run that did badly, and no master was saturated.
A burst of 4,096 at the full rate was allowed afterwards, since a small cluster otherwise took longer to cover what it had just read. The slice would use that up in its first second.

### What stands in the way

- **The rig loses 0.5 to 0.9 points with no fault,** which is most of what a freeze may cost. A tenth of the machines lose a fifth or more of their CPU to their hosts. The freeze that missed had the most stolen from its masters.
- **A wave leaves 1.1 to 2.3% of gets unavailable.** Their only copy is on a node that is away for 0.1 to 0.5 s. Extras can't hide that under even reads of a whole cache, since they cover a fifth of it at most. Two copies would.
- **Another 1.2 to 3.2% are late,** while each client machine makes about 1,000 TLS dials a second. Sharing one set of connections among a machine's workers would cut those, and was not built.
