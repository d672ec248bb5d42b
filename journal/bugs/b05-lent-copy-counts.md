# A copy on a lent disk counted as lasting

**Found by.** Independent tests of the nodes and of the operator's tools, and a review by reading (all model-run).

**How it showed.** While a worker lent a disk, one node's reboot emptied both nodes, and a drain left objects only with the
worker.

**Cause.** Repairs and drains fell through to lent disks, a lent spare made a node's copy surplus, and a lent disk's eviction took
the nodes' copies too.

**Fix.** An object that a node holds is repaired and drained only onto nodes, and a replicated one gets no lent spare. The state
machine drops a node's copy as surplus only if another node has one, under a new cause, so that older logs replay as before. A
lent disk evicts only its own copy.

**Tests.** `a_repair_never_goes_to_a_lent_disk`, `a_lent_disk_that_evicts_a_needed_copy_takes_the_nodes_too` (since [K57](k57-two-copies-unavailable-with-one-host-down.md)),
`a_drain_moves_to_a_node_whatever_spares_a_lent_disk_has`, `a_nodes_unread_copy_stays_though_a_lent_disk_has_a_spare`.

**Cost.** A node can't be drained until there is another node. The log has one more cause of a drop.

**Later.** A lent spare from 0.3.0 or earlier kept a node's hidden copy from being repaired. A lent copy now does not count once the nodes have records of as many as
were asked for (`a_lent_spare_does_not_stand_in_for_a_nodes_hidden_copy`). So an object whose put used a lent disk may get two stand-ins for one hidden copy.

If the node's copy was forgotten before that repair, the lent spare still counted, and nothing stored tells it from a copy that a put placed on the lent disk. So now no lent
copy counts once its object has lost one for good, if nodes hold a copy and have the hosts for all (`a_lent_spare_does_not_stand_in_for_a_nodes_forgotten_copy`).
An object whose put did use a lent disk then moves wholly onto the nodes. This case was shown only as a story, since it needs spares that an earlier release made.
