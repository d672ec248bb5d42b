# B28: `recover` across a partition made two clusters

[A later rule](../recover.md) has replaced the fixes below, with their tests and scripts. No outcome depends on a clock now, and disks that another part has used can't join unnoticed
(`with_too_few_witnesses_the_result_is_a_new_cluster_that_takes_nothing_from_the_old_one`). The split itself remains, as a [limit](../../docs/limits.md#what-no-rule-prevents).

**Found by** the project's own notes, and shown by an independent test of stress (model-run).

**How it showed.** Each side confirmed its own value of one key. When the partition healed, one history replaced the other, and nothing said so.

**Cause.** A lone master can't tell dead from cut off, and a forced history always won.

**Fix.** A node with no primary tells every master so. With a minority of the masters, `recover` refuses while a node within reach has not said that, or while a disk in service is out of reach
(`master/leaderless.rs`). `--nodes-lost` overrides it. A master that hears of a forced election while its own leader has just proved that a majority follows says so, and the new primary raises `history_lost`.

**Tests.** `a_lone_master_goes_on_only_if_all_nodes_are_near_and_know_no_primary`, `two_clusters_that_an_operator_has_forced_apart_serve_nothing_once_they_meet`, and `a_leader_that_went_on_beside_a_forced_one_is_noticed_and_one_that_was_frozen_is_not`. The first script can no longer set its
scene, since `recover` refuses. The first of these tests takes its place, and fails if half of the disks are enough. `recovery_on_a_master_and_a_node_that_both_missed_a_removal_brings_no_value_back` has one node of two, and now passes the flag.

**Cost.** Losing any node with most masters takes a second flag.

**Guessed wrongly.** An independent test of the fix (model-run) found three holes. Only the leader noticed, so healing its link last hid the meeting. The test of the term forgot that both sides leap
at random. With only lent disks, no evidence counted as proof. `a_standby_tells_of_its_leader_however_far_their_terms_have_leapt` and `with_no_node_a_lone_master_goes_by_the_lenders` cover them.
The simulator then showed a false alarm, from a master whose old leader was the one that had been forced. It was first put down to masters that return together and elect one of themselves,
which can happen too: a leader now counts only once it has opened a disk.

**The second fix.** The check let a minority of the disks be out of reach, though one is all that the other masters need to confirm puts. It now needs all. And a part that stopped before
the two met raised no alarm, since what it knew was only in memory. Each frame of the log now says when its master last wrote in a serving majority, and when it last saw a forced recovery.
A returning master that served after the recovery raises the alarm. That is version 2 of the log's files.

`two_clusters_serve_nothing_once_they_meet_though_one_was_stopped_first`, `masters_that_have_stopped_tell_whether_they_served_after_a_recovery` and
`a_lone_master_goes_on_only_if_all_nodes_are_near_and_know_no_primary` show it. A wall clock that jumps ahead on the forced side would make a false alarm, so that side
counts the time for which it has been awake, and its wall clock only while the two sides' clocks agree. Its monotonic clock would not do: the simulator jumps that too, and seed 2003 lost objects.
Nor would the time awake alone: a stall longer than the overlap hid it.

The simulator's seed 111 showed a false alarm in the first try, which was wrongly put down to such a jump. Damage had taken a master's log back to before the recovery, while its last frame
said that it had served since. The frame now also says in which history.

[B200](b200-two-clusters-without-the-flag.md) and [B232](b232-recover-on-an-empty-master.md) were two ways to a second cluster without the flag, which the argument below did not cover.
[B281](b281-second-recovery-hides-a-split.md) and [B315](b315-service-just-after-a-thaw.md) were two ways to meet with no alarm.

**What is left, and why no rule can close it.**

- Told that the absent nodes are lost, a lone master sees the same whether they are dead or cut off, and must go on in the first case. The majority sees only one master and some nodes gone, and must go on too.
  So two clusters run until they meet. The same holds if the majority finds a disk that the lone master's log does not have in service.
- Only the masters' meeting raises the alarm. If the other part's masters are lost for good, its disks' marks are from before the recovery's epoch, like any that the recovery gave up.
  `other_masters_never_return.py` shows a removed key that hits with no alarm. No rule on today's disks can tell: a mark has no time, and the other part may commit the same entries before the recovery as after it.
  On real processes, a remove before the recovery left marks of epoch 1 and position 17, and one after it of epoch 1 and position 18. The recovered log lacks both, and the first run is an ordinary recovery.
  Going by when a disk was last written fails too. With the masters killed first, two frozen nodes that thawed after an ordinary recovery both wrote to their disks then.
  A rule that may work, and was not built: each order and grant echoes the node's clock, the disk stores the latest echo, and a mount reports it. That takes a new disk format and a new wire protocol, and a node's clock could then empty the cache.
- A history that ended just before the recovery and one that ended just after it have the same entries, and no message passed between the sides. Only clocks can order them. So a wall clock that
  is set while its master is down can hide the overlap, or, set back by less than the time that it was down, feign one. Raising the alarm for every master that returns would stop the cluster after nearly every recovery.

## The lease

An independent test of the documented limits (model-run) showed that two cut-off masters and one lender went on serving removed values and saving new keys.

**Fix.** A recovery needs a member and most witnesses that have left the primary. So a primary serves for 2 s from a heartbeat that every member answered,
or from a ping that half of the witnesses answered (`history/tenure.rs`). Once that lapses it withholds every disk from lookups, the standbys' too, and confirms no put.
`recover` waits 2.2 s after the witnesses have stored it, unless every member or every commit is within reach.

At first a put failed once the lease had lapsed for 0.9 s. A test of the chart met that as its only node restarted, so a put now waits for up to 10 s.

**Tests.** `serving_on_without_a_member_and_most_witnesses_is_caught`, and `with_a_master_away_a_put_waits_for_the_only_witness_to_restart_but_not_for_ever`.

**Cost.** With one master and over half of the witnesses away together, gets and puts are `UNAVAILABLE`, where only removes were.
One fault did that if a machine or rack had a master and most witnesses, until [B1786](b1786-one-machine-stops-every-call.md) was fixed.
A failover adds no round trip, since the ping goes out ahead of each witness's fence. But no disk serves until half of the witnesses have found the new primary.

**What is left.** A master answers lookups from what its core last published. If the whole far side is frozen and thaws, it can answer some before its next tick.
Masters of 0.4.0 have no lease. Nor does one stop a primary that has all of its members, beside a backup that is restored with its nodes at other addresses:
only needing the witnesses at all times would, and then the loss of most nodes would stop the rest.
