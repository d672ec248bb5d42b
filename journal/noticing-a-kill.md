# Noticing a killed primary

**Chosen:** each master keeps a second, silent connection to every other, in a thread that has a table of descriptors of its own.

## The problem

With 3,000 real clients the slowest put through a killed primary took 330 ms or more, against a target of 100, though the simulator met the target. We had blamed the announcements.
The logs showed otherwise: the election and the fences took about 60 ms, but the standbys' links from the dead master stayed open for the first 130 to 310.

Linux closes a process's descriptors when its last thread ends, after its memory has been freed, and there are thousands of them. We did not time those two parts apart.
A master with gigabytes of records is slower still, so its death was noticed only by the election timeout.

## Options

| Option | Outcome |
|---|---|
| A shorter election timeout | Not built. It would bring false failovers |
| A helper process that shares the memory, and so puts off its freeing | Not built. It needs a raw `clone`, and the clients' sockets could still close first |
| Serve the masters' links from a table of their own | Not built. Other threads write to those sockets |
| **A lifeline** | Kept. A kill ends all threads at once, and the lifeline's thread has one socket to close. The peer then closes that master's link, and all goes on as before |

Clients' links to the dead master still close late. So a standby also answers `NotPrimary` to each client whose last relayed request is unanswered, and that client says that it is waiting.

The lifeline gains nothing if its thread happens to be the last to end. A proxy that closes it as idle costs one redial of the link.

## Measured

`benchmarks/full_scale.py rehearse --nodes 4 --clients 3000 --load 0.05 --steps kill,kill,kill`, one build after the other, at a load average of 90 on 32 cores.
"After" also has the [refusals](announcing-a-primary.md#clients-that-have-yet-to-hear), which don't bear on the first two rows.

| ms from the kill | Before | After |
|---|---|---|
| A new primary | 134, 241, 316 | 8, 13, 14 |
| Every disk is open | 195, 278, 327 | 51, 38, 36 |
| The slowest put of the 9 s around it | 490, 580, 400 | 270, 170, 230 |

The last row does not show the target. That machine made calls late with no fault too, and the 9 s include the old primary's return.
