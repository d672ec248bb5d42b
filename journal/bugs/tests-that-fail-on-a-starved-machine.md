# Tests that failed on a starved machine

**Found by** a run of the tests at a load average of 150 (model-run). None has failed on a quiet machine.

Each was run again on two cores, beside twelve or more busy loops.

| Test | Outcome |
|---|---|
| `an_empty_node_among_full_ones_is_not_flooded_with_puts` | Failed. The new node took 64 to 88% of the bytes, against 42% unstarved and a bound of 60%. In the three runs that measured it, that was only 59 to 72% of its link, so it was not flooded. The writers offered less than one link carries |
| `a_hot_prefix_spreads_over_every_node`, `it_runs_a_hundred_nodes` | Passed, once each |
| `counters_follow_what_clients_see`, which once counted a read twice | Passed 505 times |
| `logs_hold_no_secret_and_files_are_private`, whose first get once failed beside several builds, when a sync took 300 ms | Passed 120 times, unconfined. The cause is not known |

The first test needs writers that offer several links' worth, so it asserts on the machine's speed. Two replacements were tried and dropped.
Excusing a link that is under three quarters full is weaker, and would still fail on a machine of middling speed. With links of a fifth of the speed, starved runs still gave 62 to 71%.
It is unchanged, and can still fail on a starved machine. It has since passed 11 times at load averages near 100, five of them on two cores. The story `new_nodes_among_full_ones_fill_faster_but_are_not_flooded` tests placement with no clock.

A test in `swapped_files` also found its port taken. Local clusters claim their ports from each other, but the testers' scripts that ran beside it do not, which is the likely cause.
The scripts of open bugs now each run in a network of their own.

## Two more that failed once

Both now print what would explain them.

| Test | What is known |
|---|---|
| `the_benchmark_gives_every_figure` | A master was gone after the phase with a frozen primary. By the order of the rig's checks it was the frozen one, and it ended while frozen or within one round trip of waking. The kernel logged no kill. That phase then passed 210 times at load averages of 100 to 220 |
| `a_read_moves_on_from_a_frozen_node` | A read did not hit, about a second after the second node froze, at a load average of 80. It then passed 390 times at those loads, 240 of them at a lower priority. Pausing its processes showed [B1858](b1858-a-silent-copy-ends-a-read-too-soon.md) |

`with_one_node_of_four_down_half_of_the_prefix_bytes_stay_usable` once counted 624 blocks against its bound of 640. Its scene gave 652 to 708 in 40 runs, in steps of one chain, so it depended on chance. It [now judges 200 chains](../loosened-checks.md#changed-since), and passed those 11 runs too.
Seed 56 of `a_shared_head_is_copied_while_racks_come_and_go` failed on two commits, and passes only because the seeds have moved. Its writer gave up on the only node of the right rack, which `check_beside` now allows for.

Three failed while two runs of the tests shared a machine.

| Test | Cause | Change |
|---|---|---|
| `a_tenant_that_a_recovery_gave_up_is_erased` | It killed a standby 26 ms after the first disk opened, before that master's log named a witness. `recover` then rightly refused | It has that master store a later entry first. Waiting only until it had applied the witness was not enough |
| `a_recovery_that_an_election_overtakes_…` | Since B780's fix the master takes the last step by itself, and refused the test's order when it came second | Either may take the step. The checks after it are the same |
| `flows_that_a_firewall_has_forgotten_…` | [B1855](b1855-a-new-session-gets-too-little-time.md), shown by pausing its node | None |

`test_the_page_shows_late_loads_and_the_busiest_node` once found its loads on time. It counted on a held location naming only the slow node, but those are now looked up again, and the objects had gained copies. Its nodes now share one host, where nothing does.

`a_load_that_is_soon_due_still_waits_for_a_neighbours_fetch` counted one dial too many in 1 of 20 runs while the machine's drive was busy. A stall of the folder was the first guess, but it failed again with its folder in memory.
A neighbour that shows no pulse for 50 ms loses its claim, by design, so the test required seven seconds with no such stall. Pauses of 0.1 s failed it in 4 of 4 runs.
It now sets its scene again if the load has taken over the claim, which shows because the load then fills the cache. It passed 4 of 4 with the same pauses.

That mended only the seven seconds of waiting, and the test still failed in 2 of 120 runs, just after the neighbour's write. A neighbour gives no pulse while it writes, and a first write to a folder in memory
waits for a huge page. With that call delayed by 80 ms, it failed in 3 of 3 runs. It now also sets its scene again if the write took 40 ms or more and the load asked the node. It passed 3 of 3 with the same delay, and 120 of 120 without.
A stall that begins just before the write can still fail it.

`a_second_recovery_on_another_master_…` later failed with the same refusal as the test of a purge that killed a standby too soon. The tests of recovery among three masters and up to three nodes
now start with `Rig::with_stored_seats`, which has each master store an entry from after the witnesses were seated.

## Fifteen at once

In one run, fifteen tests of real processes failed within a few minutes, and their suite took 304 s where it had taken 135. All passed when the same programs were run again.
The host had taken a large share of the machine's CPUs that day. But the servers were not what stalled: the longest pause that a master logged in those tests was 0.32 s.

| Tests | Cause |
|---|---|
| Ten whose connections pass through relays | The relays run in the tests' own process, and start threads for each connection. Ten of the fourteen tests with relays failed in those minutes, and three of about a hundred without. With each start of a thread delayed by 1.5 s in that process alone, four of the ten were run, and all failed with "no master can be reached", as four had. Two tests without relays passed beside them. That threads did start slowly in that run is an inference, and nothing was changed |
| `beside_running_nodes_an_empty_witness…` | A bug, [B2037](b2037-empty-masters-forget-a-used-disk.md), which is fixed |
| `an_empty_node_among_full_ones…` | Its share was 73%, as in the starved runs above. Its writers run in the tests' process |
| `a_location_held_across_eviction_and_reuse…` | Its writer did not reuse the range within a minute. It is not traced further |
| Two in `limits` | A get of a saved key gave nothing, well before its timeout. A get does give up on a node that seems silent, but that cause was not shown. Slow starts of threads did not bring it about |

## One of two blocks

`test_asyncio_calls_run_side_by_side` failed once beside several builds, when `match_prefix` gave one of two blocks that had just been saved. It was not reproduced.

Its saves, match and load were repeated 37,000 times, with nodes paused, masters paused, syncs delayed by up to 4.5 s, and with no fault. No saved block was ever a `MISS`.
A silent node made both blocks `UNAVAILABLE`, which `match_prefix` counts as none. One of two would need the second block alone on a node that had fallen silent. Eviction is ruled out, since the tests' cluster is a tenth full by then.
The test now prints the cause, which tells that from a miss.

## A lender that did not wake

`a_lender_frozen_past_its_lease_wakes_warm` failed once at a load average of 110. The lender never mounted again in the minute after it was woken, and its objects stayed `UNAVAILABLE`.
Its log was not kept, so it may have ended, as the benchmark's frozen master did. The test then passed 120 times on two busy cores. The cause is not known, and the test now prints the lender's exit status and log.

## Found by a search for such failures

These had not failed in CI. A review of the tests, with repeated runs at load averages of 40 to 180, found them (model-run).

| Test | Cause | Change |
|---|---|---|
| The script of [B470](b470-stepped-save-loses-its-head.md), which must show its bug every time | It did not in 3 of 120 runs. Once, eviction spared all three heads. Twice, a save was `DECLINED`, probably because its parent was evicted while it waited for room | It sets its scene up to six times, and judges each as before. One declined save is allowed, and a second fails it. It then showed the bug in 210 of 210 runs, one of them at the second try |
| The tests that stop `kvkeep up` and start it again | The claims on its ports end with `up`, so another test could choose one before the next start. Beside a process that claimed ports at a high rate, one of eleven tests failed with "port is in use" | `Port::set_aside` keeps others from choosing them. All eleven passed beside the same process once it honoured that |
| The scripts of the engines' open bugs | Each has its own process ids, but they shared `/dev/shm`, where OpenMP and LMCache name files after those ids. No failure was seen | Each has its own `/dev/shm` |
| `a_change_of_masters_that_a_failover_discards_is_made_again` | It failed in 15 of 64 runs. If `masters add` finds the newcomer still starting, it asks for the status before it looks again, and the test's primary has no standbys to confirm one. So the change never began. Starting the newcomer 0.3 s late failed it in 2 of 2 runs | It waits until the newcomer answers. It passed 3 of 3 with the same delay, and 48 of 48 without, on a quieter machine |

The other scripts that must show their bugs did so in about 47 runs each, or four for those of the engines. With two of three starts of a master or node delayed by 50 to 300 ms, the suites `processes` and `operations` passed once each.

## A peer that only the idle node knows

`spares_and_peers_serve_what_they_cannot_read` once waited a minute in vain for a read from a peer, in a whole run of the tests. Alone it passed, but needed up to 22 new peers where one usually does.

Temporary logs in the nodes showed why. The readers can settle with all but one on one node, which is busy and knows no peer. Each new peer fetches from the other node's shorter queue, and tells only that node, which is not busy and so refers no read.
That is a bug, [B2151](b2151-a-busy-node-knows-no-peer.md), which has its own script. This test is about encryption, and is no longer as strict about referrals. After a round with no read from a peer, eight new clients now read at once, which makes both nodes busy. In 84 runs, 22 of 168 scenes needed that, and none needed more than two peers.
