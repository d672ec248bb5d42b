# B44: tests were weakened after they failed

**Found by** a review of the changed tests (model-run), by reading.

**How it showed.** The tests of peers tried any failed read again, so they could pass a client that fails its read at a bad peer. Others had a longer lease,
a lower floor, tolerated alerts, or ran alone. Some failed now and then.

**Cause.** A node that gets no CPU for 0.9 s is offline to its readers, whatever their deadline. Tests answered that by retrying everything, or not at all.

**Fix.**

| Test | Now |
|---|---|
| Peers, `read_at_once`, routine work | The first try must hit. `Starvation` excuses one spell of 3 s, and prints it. An unreachable node counts only if the client has logged it as silent, and an offline one only if a master has. |
| Peers | The referred try itself must hit, and only the second chunk is damaged. The Python test always checks the save and the bytes |
| `bench io`, the hot prefix | As in 0.3.0, with no excuse. The hot prefix failed because of [B240](b240-lagging-standby-cuts-a-hot-prefix.md). `bench io` passed 25 runs of 25, at load averages of 36 to 210 |
| The fleet | A lease of 3 s, three join storms of 140 nodes at once with no election, and a bound on memory under the shipped allocator |
| Bursts | 99.9% on time before the burst |
| The systemd guide | No stray alert, and 5% late bytes or 1% slow lookups as evidence for the two that may be right |
| Pins | The two halves have a cluster each, so the first's hits teach the policy nothing. That cause is by reading |
| Going through a standby | Its relay read all of /proc/net/tcp under a lock that every master's relay takes, which cut the masters apart when the table was large. It asks `ss` for one socket, with no lock. That cause is from the logs and by reading |
| `scripts/test` | Gets its system packages, and runs the voting model in wider bounds |

**Shown by** making the client fail its read when a peer fails: `a_peer_that_is_stale_damaged_foreign_dead_or_frozen_leads_back_to_the_node` then fails.
The occasional failures of `bench io` and the pins were not repeated, so their causes are not known for sure.

**Left: an election under load.** Three storms of 220 nodes caused none in the 10 runs that finished, some on four cores and two without the heartbeat thread's
priority. The test now has 140 nodes in each, as 660 left too few process ids. Three copies of the large fleet tests at once used up the machine's 32,768 process ids, which may be why four copies used to fail. In that run, at a load
average near 290, `masters_short_of_descriptors_keep_their_group_and_recover_unaided` did see an election. Its logs were lost, and 28 more runs on four cores
showed none. Those two tests now print the masters' logs. By reading, the heartbeat thread shares locks with ordinary threads: each link's, which
`Peers::send_now` holds across a write, and the core thread's inbox. Nothing showed that to be the cause, and it is unchanged.

It came again at load averages of 300 to 400, in `three_join_storms_at_once_cause_no_election` and `a_join_storm_and_a_frozen_primary_cost_no_healthy_node_its_keys`.
In the first, the primary logged pauses of 50 to 140 ms for ten seconds, then one of 762 ms, and was deposed a second later. It then won again.

The three storms then caused one on a machine with no other load: see [the heartbeats' thread](b44-one-thread-carried-the-heartbeats.md).

**Cost.** The wider models take 33 minutes of CPU.

A primary that shared one core with 150 busy loops for 40 s was not replaced.
