# B28: `recover` across a partition made two clusters

**Found by** the project's own notes, and shown by an independent test of stress (model-run).

**How it showed.** Each side confirmed its own value of one key. When the partition healed, one history replaced the other, and nothing said so.

**Cause.** A lone master can't tell dead from cut off, and a forced history always won.

**Fix.** A node with no primary tells every master so. With a minority of the masters, `recover` refuses while a node within reach has not said that, or while half of the disks are out of reach
(`master/leaderless.rs`). `--nodes-lost` overrides it. A master that hears of a forced election while its own leader has just proved that a majority follows says so, and the new primary raises `history_lost`.

**Tests.** The last two of `cli/tests/processes/recoveries.rs`, and `a_leader_that_went_on_beside_a_forced_one_is_noticed_and_one_that_was_frozen_is_not`. The first script can no longer set its
scene, since `recover` refuses. `recovery_on_a_master_and_a_node_that_both_missed_a_removal_brings_no_value_back` has one node of two, and now passes the flag.

**Cost.** Losing half of the nodes with most masters takes a second flag.

**Guessed wrongly.** An independent test of the fix (model-run) found three holes. Only the leader noticed, so healing its link last hid the meeting. The test of the term forgot that both sides leap
at random. With only lent disks, no evidence counted as proof. `a_standby_tells_of_its_leader_however_far_their_terms_have_leapt` and `with_no_node_a_lone_master_goes_by_the_lenders` cover them.
The simulator then showed a false alarm, from a master whose old leader was the one that had been forced. It was first put down to masters that return together and elect one of themselves,
which can happen too: a leader now counts only once it has opened a disk.

**What is left.** Two clusters still run until they meet if the operator overrides the check, or if most nodes are with the lone master and the rest with the majority. If the other part stops before they meet,
its history looks like any that the recovery gave up, and no alarm is raised. Telling them apart takes a clock or an arbiter that both parts need.
