# B160: while one node of three drained, the loss of another cost every object

**Found by** an independent test of the second fixes of the witnesses (model-run).

**How it showed.** After a drain and a power cut, another node stayed dead. Two hosts were up, yet everything was hidden, and `forget` dropped it.

**Cause.** Draining disks lost their seats before the floor of three hosts was applied.

**Fix.** Draining disks sit where that makes up three hosts. One that is both empty and stopped gives up its seat.

**Tests.** `while_one_node_of_three_drains_another_may_stay_dead` and `a_node_that_is_drained_and_stopped_gives_up_its_seat`. The model lets a panel be any set, so it needed no change.

**Later.** That rule was too narrow for [B211](b211-draining-node-of-two.md) and [B212](b212-draining-lender.md), and too wide for [B230](b230-two-drained-nodes.md).
