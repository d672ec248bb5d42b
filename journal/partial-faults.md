# Partial faults

Model-written.

## The problem

A stress test of 0.5.0 found that a process which is only ill costs more than a dead one. The masters had three separate notions of it: reachability, slow disks and slow drives.
The last two steered nothing, and the first steered only puts. They had none for a slow master.

The test's scripts were run again, once each, on real processes with TLS and on a machine with a load average over 100. The figures for 0.5.0 are the test's own.

| Fault | 0.5.0 | Now |
|---|---|---|
| Workers can't reach the node that holds a system prompt | 0 of 38 loads had it, from 15 to 45 s | 132 of 132, from the start. With a wrong MTU, 130 of 130 |
| The same, before extra copies were in use | | 37 of 40 in the first 15 s, and then 95 of 95. A worker saved the block again |
| That node runs for 50 ms in every 500 | 36 of 37 loads were late, from 20 to 40 s | 2 of 105 in the first 20 s, and then 0 of 114 |
| The primary runs for 20 ms in every 200 | The median save took 805 to 1,200 ms | 6 ms, from 5 before the fault, after one handover |
| A standby does | The 90th percentile was 0.6 to 2.1 s | 12 ms, from 11 |

In the first and third rows the prompt had been read before the fault, so it probably had an extra copy already. The simulator's scenes use a prompt too small to earn one. They allow 5 s, and fail without each rule.

## One rule for when a symptom counts

A symptom counts once it has shown in three separate seconds, and only if the process's peers don't have it. It is then remembered for twice as long as it showed, up to 30 s, because the remedy hides it.
Late reads, late heartbeats, a backlog on a slow drive or link, and a master's stalls all use that rule, in `core/health`. The masters' crate lost 358 lines by this. The new crate has about 790, of which 195 were moved.

Late heartbeats are measured at the primary, so they need nothing new of a node. They miss stalls under 200 ms, which are left to the readers' reports.
The primary's count of tenants with stalled puts (`room/stalls.rs`) stays apart, since it is about clients.

## Healing a block that nobody can read

| Option | Verdict |
|---|---|
| The worker writes its recomputed bytes as a further copy | Rejected. An object id names bytes that never change, and a second computation may differ |
| The worker's put replaces the object | Rejected on one client's word, which would change a key's value for all |
| Other nodes copy it | Chosen, on any one client's word. It fails if the nodes can't reach it either |
| Lookups hide the disk, so a put replaces it as it does on a silent one | Chosen, once two connected clients have singled the node out, tenants agree, and no client that was asked has reached it for 1.5 s |

Only lookups hide it, so copies and drains go on. One case is left: a fleet of one worker, with a node that only the masters reach.

## A copy was not enough

The first guess was that readers would move to the new copy by themselves. In the simulator, 3 to 13 loads in 5 s were still late. A starved node is as quick as any between its stalls, and a read of a small object leaves it only after 100 ms.
A client now remembers a stall for 30 s when it chooses among copies, and none is late. Each client still pays for one stall in that time. Having lookups mark the ill copy would end that, and was not built.

## A slow node's share

The weights already fell with a disk's load. But reads follow the objects by seconds, stripes went on writing to their nodes out of turn, and an empty node took every put of a lightly loaded full cluster.
Now a drive or link with a backlog and under half of the usual rate gets puts in proportion, and only in its turn. Its free room no longer stops the others from evicting.
A mended disk first sat out the long turn that it had taken while slow, so that turn is now forgiven.

A slow node is known only after three seconds with a backlog, so one that joins is filled like any empty node until then.

These are single runs of `--fault slow-node` in the scale model at 45 requests a second, with a tenth of its bytes and link speeds, in a debug build on a shared machine. The last two columns are means of ten seconds.

| Build | Seed | Load average | On time | Before the fault | After it |
|---|---|---|---|---|---|
| 0637626a, before health and extra copies | 6602 | 56 | 92.2% | 98% | 86% |
| With health, and `--extra-copies 0` | 6602 | 30 | 91.3% | 99% | 82% |
| With both | 6602 | 64 | 93.0% | 96% | 90% |
| With both | 6603 | 32 | 96.0% | 94% | 98% |
| With both, some commits earlier | 6601 | 162 | 87.8% | 86% | 90% |

The target of 98.5% is missed. The lower share gains nothing by itself in these ten seconds, since the node's objects are already there. The runs with extra copies lost 2 to 6 points before the fault at a moderate load,
perhaps because they were still copying after the prefill. That was not traced. In half of the model at its full bytes, runs gave 59% with both and 72% with neither, at load averages of 224 and 135, and were as bad before the fault.

## Slow masters

Each master counts the gaps of over 40 ms between its ticks. That alone missed a real case: on virtual machines, a host took 55 to 65% of the primary's CPU for 9 s, with hardly a long pause. So stolen time counts too.
Both standbys then lagged, and neither counted as fit to take over. A handover that waits for the backlog was tried, and did not end in 9 s on a link of 2.4 Mbit/s. Such a primary now steps down, and another led within 2 s in all 20 seeds.

At first it stepped down only once every standby had said that it lagged. A scene in the simulator, with stolen time and a link of 50 kB/s, showed the gap in that: a backlog that is too long for a handover need not be long enough to count as a lag.
In four seeds of eight the role stayed for 7.6 to 13 s, through one or two failed handovers. Now a primary also steps down when its handover has failed, and all eight pass.

Three things keep an overload from moving the role. A master that is busy does not count its gaps. At least half of the others must be well. And if a former slow primary got well as a standby, the load is blamed for ten minutes.
A limit of a fraction of a core looks just like starvation, so there the role moves once. At first it moved twice, since the report that caused a handover could arrive after it.

## Announcements and backing off

A crowded primary tells its clients of itself once the disks that have mounted are open, or after 80 ms. A prefix waits 90 ms for a quarantined disk, where it waited 50, since quarantines of 53 to 80 ms had cost 7% of a second's lookups.
A client's pings of a node that does not answer slow from one a second to one in seven. The last two were not measured by themselves.

The first was, in the simulator, over the second after a killed primary and with 12 seeds each. It spares about a third of the late hits at a moderate load, and in two of the three settings it makes more puts late. Single seeds go either way, so it has a story and no oracle.

| Clients, and the load on the masters' links | Hits that were late, without it | With it | Puts that were late, without it | With it |
|---|---|---|---|---|
| 300 at 30% | 387 | 266 | 83 | 0 |
| 300 at 50% | 1,231 | 1,294 | 47 | 558 |
| 2,000 at 30% | 4,390 | 3,024 | 314 | 1,650 |
