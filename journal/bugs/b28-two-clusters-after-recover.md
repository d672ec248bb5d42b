# B28: `recover` across a partition made two clusters

**Found by** the project's own notes, and shown by an independent test of stress (model-run).

**How it showed.** Each side confirmed its own value of one key. When the partition healed, one history replaced the other, and nothing said so.

**Cause.** A lone master can't tell dead from cut off, and a forced history always won.

**Fix.** A node with no primary tells every master so. With a minority of the masters, `recover` refuses while a node within reach has not said that, or while half of the disks are out of reach
(`master/leaderless.rs`). `--nodes-lost` overrides it. A leader that hears of a forced election while a majority has just proved that it follows says so, and the new primary raises `history_lost`.

**Tests.** The last two of `cli/tests/processes/recoveries.rs`, and `a_leader_that_went_on_beside_a_forced_one_is_noticed_and_one_that_was_frozen_is_not`. The first script can no longer set its
scene, since `recover` refuses. `recovery_on_a_master_and_a_node_that_both_missed_a_removal_brings_no_value_back` has one node of two, and now passes the flag.

**Cost.** Losing half of the nodes with most masters takes a second flag.

**What is left.** Two clusters still run until they meet if the operator overrides the check, or if most nodes are with the lone master and the rest with the majority. If the other part stops before they meet,
its history looks like any that the recovery gave up, and no alarm is raised. Telling them apart takes a clock or an arbiter that both parts need.
