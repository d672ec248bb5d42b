# Tests that do not fail by chance

All runs here are model-run, on 32 cores that eight other builds and test runs shared, at load averages of 30 to 250.

## The problem

One failure refuses a whole change. On a fresh clone of 0.5.0, 16 of the 320 tests in `processes` failed while the machine was short of CPU, and
[15 had failed before](bugs/tests-that-fail-on-a-starved-machine.md#fifteen-at-once). `cargo test` ran 32 clusters at once, and every test's relays and clients in one process.
In the other direction, 40 of the 58 cases of open bugs passed even with their scripts deleted.

## One process for each test, and cores for each cluster

| Option | Outcome |
|---|---|
| nextest, with two cores for a cluster, four for a busy one, and all for a storm of joins | Chosen. All 676 tests on real clocks passed at the first try, in 385 s with 24 slots, at load averages of 30 to 120. After the redesigns all 690 did, at load averages of up to 200 |
| Retries | Not tried. Three of the causes below were faults of the tests, which a retry would have hidden |
| Two clusters at once on a machine of two cores | Chosen. The tests last 3,400 s in all and use 1,500 s of CPU, so one at a time would take an hour |

The process of its own and the reservation were not measured apart. The reservations come from each test's measured CPU time: the busiest used 3.2 cores, and four in five used under one.
Claims on ports are abstract sockets, and already held between processes. The fleet's lock did not, and the configuration replaced it.

To find how much slack that leaves, the tests of the eight files with failures, one of membership and those of peers were run four at a time on **one** core. That is an eighth or a sixteenth of their reservations.
Of 124 runs, 4 failed, and all are in the next table.

## The sixteen

| Test | Cause | Change |
|---|---|---|
| `a_large_put_among_small_holes…` | No loss was found. Its node and masters were paused at random, for 0.05 to 6 s, during the moves and reads. In 118 runs nothing was evicted, no read missed, and every object was there at the end. Reads were `UNAVAILABLE` as `Offline` 100 times, `NoPrimary` 10 times and `Unreachable` 3 times. So a silence of 0.9 s explains the failure, but its answer was not kept | It prints the answer, and its reads may take a minute |
| `a_location_held_across_eviction…` | The object had been looked up, and the fillers never were. The policy rightly kept it for 55 rounds, which is nine times the disk. With 1.5 s a round the test always failed | The fillers are read too. It takes 6 rounds, and passes with 4 s a round |
| `stale_readers_get_no_foreign_byte…`, which was not among the sixteen | The same. Once the readers held all that they could, they looked nothing more up, and the held objects outlived eleven turnovers. It failed 3 of 12 starved runs | Readers go on looking keys up. It failed 0 of 12, though three runs took 49 to 65 s |
| `an_empty_node_among_full_ones…` | Starved writers offer little more than the new node's link carries. Its share was 52 to 77% in 8 starved runs, against a bound of 60% | The new node has a link of 4 MB/s, and the calls are a quarter as long. Its share was 13 to 16% in 5 runs and 25 to 29% in 8 starved ones, so the bound is now 45%. A master that ignores the links' load gives 95%, and gave 89% in the old scene |
| `a_warm_client_opens_no_connection` | It failed both starved runs. The client found nodes silent that the masters still heard, since each read passes through two more threads of the relay. The readers' repeats then kept the core full | It reserves four cores |
| Two in `chaos` | `too_few_hits` did not recur. One starved run of 12 ended in `no_service`, as one election followed another | They reserve four cores |
| Seven in `failover`, `lenders` and `membership` | None recurred, even starved. "No master can be reached" needs a relay that greets nobody for 10 s or more, which fits a stall of the shared process. That is an inference | A process each. A dump waits for a master as a status does |
| Two in `local_cache` | Neither recurred. The neighbour's pulse must come every 50 ms, from a thread of the test's process | A process each |

Slowing every link, which was [tried before](bugs/tests-that-fail-on-a-starved-machine.md), did not help the flooding test. Slowing only the new node's, to 2 MB/s, gave 24 to 32% when starved, and looked like the answer.
But with cores to spare it gave up to about half, and so did the old scene, with 43 to 51%. The writers had 32 MB under way, which is a quarter of what the test counts, and probably all of it went to the new node whenever that looked idle. Shorter calls ended that.

## What is not solved

- **The excuse in `starvation.rs` stays.** It repeats a read only if a log shows that its node was silent, and only for 3 s. Without it three tests would fail more often. Repeating every
  unavailable read would be weaker, and so would a longer spell. Since each test has its own process, another test's log can no longer excuse one.
- **`test_asyncio_calls_run_side_by_side` was not reproduced.** One of two blocks needs the two on different nodes, and 0 of 200 such pairs were. In 8,700 chats with nodes or all servers paused at random, two saved blocks matched as two or none.
  All 265 Python tests passed on two busy cores. Like most of them, it fails if a node is silent for 0.9 s.
- **Servers that vanish.** In two of the 120 runs with pauses, servers ended with no word in any log, all within the same eight seconds. The kernel logged no kill. That resembles the frozen master and the lender
  of the earlier entry. Something outside the tests may have killed them, but that is a guess. A failed test now names each server that has ended, with its status or signal.

## Open bugs

Each case has five tries to show its bug, since one sighting proves that it is still there. A missing script, a crash or five tries without a scene fail the stage.
Each control is run too, and has five tries to pass.

| Cases | Showed the bug | Control passed |
|---|---|---|
| B760 (two), B762, B1507, B1932, B1989, B1990, B2100, B2151, K32 | 5 of 5 each | 5 of 5 each |
| B1581, K18, B2172 | 3 of 3 each | 3 of 3 each |
| K21, judged by a get that took a second | 5 of 5 | 2 of 5 |
| K21, judged by a get that timed out | 6 of 6 | 6 of 6 |
| B1805, whose control had 480 running readers | 5 of 5 | 1 of 5 |
| B1805, whose control has 20 frozen readers | As before | 6 of 6 |

A busy machine alone made the old scripts of K21 and B1805 report their bugs, so neither could have noticed a fix. That of B1805 still can't on a busy machine.
Counting only the gets after the last reader froze would mend that, but left a single failed get in two of three runs, which is too near a failure by chance.

After the redesign of eviction, K32's script no longer showed its bug, since the note that a failover lost is now logged.

## The order of CI

The tests that read no clock take 47 minutes of CPU, and no load can upset them, so they run beside the builds. `cargo test` ran over 50 programs in turn, each to its slowest test.
The Python tests take minutes on about one core, and now run beside the other tests of real processes. One of them spent 59 s waiting for a last put, and now spends 5 at most.
The wide models no longer run beside those tests, but beside the engines. The whole run was not timed.
