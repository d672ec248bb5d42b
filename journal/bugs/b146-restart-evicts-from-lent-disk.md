# A node's restart let other clients' puts empty a lent disk

**Found by.** An independent test of the core (model-run).

**How it showed.** One of two nearly empty nodes restarted for 3 s, while a client saved with two copies. The second copies went to
a worker's full lent disk, and evicted all 70 of its objects.

**Cause.** With no node open to a copy, placement went on to the lent disks, and then looked for room, present or returning, only among those.
A put that only avoided the nodes, after a failed write, did the same.

**Fix.** Before a lent disk evicts for another client, the put takes any node's room, or waits for a node that has room and is away.
It still takes a lent disk's free room at once.

**Tests.** `a_lent_disk_evicts_for_no_other_client_while_a_node_that_has_room_restarts`,
`a_lent_disk_evicts_for_no_other_client_that_only_avoids_the_nodes`.

**Cost.** Such puts wait until the node is back or dormant, as they do with no lender.
