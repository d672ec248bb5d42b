# Lookups through a failover

The design here has been replaced: see [clients at standbys](clients-at-standbys.md).

## The problem

A load is late after 100 ms plus 1 ms a megabyte, and the target is 95% on time in the worst second. A frozen primary
closes no socket, so only a timeout finds it. Any gap in lookups much over 150 ms misses the target by arithmetic.

## Options

The primary is frozen at peak traffic (`benchmarks/on_time.py primary takeover`, e34d860, 32 idle cores, one run each). The
rows without peeks come from a build in which the last branch of `Masters::drive`, in `core/client`, is never taken. Their
runs last 8 s and the last row's 30 s, so compare the gaps and the worst seconds.

| Option | First get, ms | First put, ms | Load p99, ms | Worst second, of its own hits | False failovers |
|---|---|---|---|---|---|
| Elect after 300 ms | 364 | 381 | 170 | 96.0% | 1 |
| Elect after 100 ms | | | | | 7 |
| Elect after 50 ms | 73 | 102 | 66 | 99.6% | 43 |
| Elect after 300 ms, and ask a majority of masters meanwhile | 44 | 343 | 74 | 94.5% | as the first row |

False failovers are for ten minutes, with the three timeouts side by side on 8 overloaded cores and a load average of 300
to 500. At a load average of 100 to 150 the default had none. Leases on lookups, cached at clients, were not built: a
removal would wait for them, and safety would rest on clocks.

We took the last row. It gives the shortest gap in loads, and does not turn a busy machine's pauses into elections. A killed
primary's closed socket starts an election at once anyway.

We expected peeks to win the worst second too, and they did not. They do nothing for saves, and a chat whose save is held
up for 340 ms probably misses on its next turn. One second holds only some 77 requests, so the first row's 96.0% is likely
luck, but one run can't show that. Masters with cores of their own can have both, with `--election-timeout 100ms`.

## Why a majority's word is enough

Every committed entry is in the log of some member of each majority. If each of a majority has no unapplied entry for a
key, and they agree on its object, then no later put or removal of that key has committed. A recovering master may have
forgotten entries, so it abstains. So does one in a joint or unapplied membership, and answers count together only under
one membership.

A standby doesn't know which namespaces the primary has opened. That is left to the node, which refuses reads between a
fence and its open.

## Then every lookup left the primary's thread

The primary still confirmed each batch with a quorum, so a lookup took two round trips, waited behind puts, and was written twice.

| Option | Outcome |
|---|---|
| Send every lookup to a majority | Not built. It doubles the work of the fleet's most common request, and standbys abstain on keys that were just saved |
| **The keys to the primary, and only "what is your term?" to a standby, at once** | One round trip and one implementation, on the connections' threads. The client does the quorum check, once for all its concurrent lookups |
| Several groups in one process | Not built. It is what puts need ([one master group](one-master-group.md)), and lookups do not |

A master publishes what it has applied before any message about it leaves. So no standby can show a value that the primary would
then take back.

The readers share the catalog with the log under one lock. The first version took it for every 64 commands, to keep readers
waiting as little as possible. That was the wrong side to favour. Each taking waits for the slowest reader, a longer turn finds more
entries, and so pauses fed on themselves. On 8-core masters a flood of 2.5 million keys grew them from 60 to 850 ms in seconds, with four false
failovers. The lock is now taken once for 256 KiB of log, and not at all to publish a term.
