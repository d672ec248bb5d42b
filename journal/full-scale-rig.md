# A rig for the fleet's faults

**Chosen:** one script, `benchmarks/full_scale.py`, that every machine runs with the same flags. Each strikes its own servers by the wall clock, so there is no coordinator.

## The problem

The targets are 97% of keys on time over 15 s through a killed primary with half of the nodes restarting, and 99% through a frozen primary or a lost rack with two copies.
They had been measured once, by hand, with no racks and no packed prefixes.

The agents' traffic saves runs of 32 blocks of 64 bytes, and loads whole conversations of 1,100 blocks on average. A lost rack takes its master and nodes, but not its workers.

## On one machine

All of these shared 32 cores with builds and tests, at a load average of 70 to 100. They are single runs unless a cell has several. Wherever the rig read the acknowledged keys back, none was lost or wrong.

| Traffic | Clients, nodes | Killed primary | Frozen primary | Killed, and half of the nodes restart |
|---|---|---|---|---|
| A tenth of the peak, before the [lifeline](noticing-a-kill.md) | 600, 40 | 100% | 99.6% | 99.3% |
| A seventh, likewise. Four workers of 15 started late, so there was no read-back | 2,200, 60 | 99.9% | 99.7% | 96.7% |
| 6%, likewise, on six shared cores and over 9 s | 1,500, 24 | | | 88.8% |
| 3% of the agents' | 300, 24 | | | 99.6, 99.3 and 98.9% |

With two copies, at 5% of the peak, 100% were on time through a killed rack of five, and 99.9% through a frozen one. Of the puts, 90% were within 100 ms through the frozen one.

A wave costs the second in which its nodes are away, and hardly any after it. In the second row the last disk opened after 0.83 s, of which 0.77 went to ending and starting 30 processes on one machine.
So the clients' [dials](dials.md) were not the limit.

At a quarter of the peak and above, with 3,000 clients, the one machine ran out of CPU: its load average passed 700, and from none to 80% were on time, between the faults too.
All 2.8 million keys of the run at a quarter were read back. So the targets have not been shown at the peak, and that needs separate machines.

## On an idle machine

These are single runs of 5753a2e7 without link-time optimization, on 32 virtual cores, which waited 121 and 66 s in all for their host. Each cell gives the gets on time, and the slowest put.

```sh
benchmarks/full_scale.py rehearse --nodes 24 --racks 4 --clients 3000 --records 500000 \
  --disk-size 1200MiB --lead-seconds 30 --steps kill,freeze,wave --load LOAD
```

| Share of the peak | CPU in use | Killed primary | Frozen primary | Killed, and half of the nodes restart |
|---|---|---|---|---|
| A quarter | 68 to 73% | 99.9%, 230 ms | 100.0%, 1,100 ms | 96.4%, 2,500 ms |
| Half | 88 to 93% | 75.2%, 5,600 ms | 91.5%, 5,300 ms | 83.5%, 5,100 ms |

The machine carries a quarter, but not half, at which under a tenth of the puts were on time. At a quarter the frozen primary meets its 99%. **The wave misses its 97%, and the slowest put
through a kill misses its 100 ms.** All 1.5 and 2.3 million acknowledged keys were read back, and none was wrong.

## What is left

A node visits every session at each tick of 50 ms, idle or not. That was the largest item of user CPU with 1,500 clients, at about a core for each 400,000 sessions.
