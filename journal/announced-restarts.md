# Announced restarts

Model-written.

A prefix ends at its first gap, so a node that is away for 3 s costs more than its share of the hits. A rolling restart pays that for every node. `kvkeep bench replay --fault roll` and `--fault roll-unannounced` measure it.

| Who announces | Verdict |
|---|---|
| An operator's command, in the unit's `ExecStop` and the pod's `preStop` | Not built. Every node would need an operator's credential, and a command that dies leaves the node marked |
| The node, at every SIGTERM | Not built. `kvkeep up` and scripts kill a process that takes seconds to stop |
| The node, at SIGTERM, with `--announce-stop` | Chosen. It says so with each heartbeat, so the mark ends by itself and survives a failover |

The primary then sends the disk no puts, and has its lately read and saved objects copied. The node stops when that is done, when its time is up, or when the primary has not answered for 0.9 s, as one of 0.5.0 does not.
The unit and the chart set it by a variable, which an earlier release ignores, so they still work after a roll back.

## Figures

These are single runs of a debug build, with a load average of 140 to 160, so they are no headline. They use half of the scale model: 8 nodes of 1,600 MiB, 16 machines, 100 sessions and 22 requests a second.

| Roll | It took | On time, of LRU's hits | Worst second |
|---|---|---|---|
| Unannounced | 26 s | 86.8% | 53% |
| Announced | 79 s | 96.2% | 76% |

Of the announced roll's 3.8 lost points, 2.3 were blocks still being computed or saved, and 1.7 were loads that were cut short. Unannounced, 11.8 were cut short.
An announced roll takes three times as long, which dilutes its share. In seconds of all traffic, loads that were cut short cost it 1.3, against 3.1.

## A shorter stop

A stopping disk gave up to 1,024 of its latest saves, most of which are never read. It now gives only [those that promise most of its hits](tracing-a-faults-losses.md).
In the whole model on an idle machine, a roll of 16 nodes then took 100 s, of which they were away for 48, and had 99.0% on time. It had taken 260 s, with 99.6%. So in seconds of all traffic, both lost about one.
