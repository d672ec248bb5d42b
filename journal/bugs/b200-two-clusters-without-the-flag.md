# B200: `recover` made two clusters without `--nodes-lost`

**Found by** rereading the argument for what is left of [B28](b28-two-clusters-after-recover.md), and then shown on real processes.

**How it showed.** One master of three was recovered, with every node. The other two started again beyond a partition, with two of the nodes. A plain `recover --accept-loss` there succeeded, and each side
then served its own value of one key.

**Cause.** The check for a second cluster was skipped for a majority of the masters, since the rest can elect no one. They can if they have been recovered. The disks' marks did raise `history_lost`, which the command
ended unchecked.

**Fix.** While any master is out of reach, `recover` refuses if a node within reach has a primary. It then also ends `history_lost` only once every node's disk that has not departed is within reach. `--nodes-lost` overrides both.

**Test.** `masters_that_missed_a_recovery_need_every_node_to_go_on_without_its_master`.

**Cost.** Lost history, a dead master and a dead node, all at once, take the second flag.
