# A copy on a lent disk counted as lasting

**Found by.** Independent tests of the nodes and of the operator's tools, and a review by reading (all model-run).

**How it showed.** While a worker lent a disk, one node's reboot emptied both nodes, and a drain left objects only with the
worker.

**Cause.** Repairs and drains fell through to lent disks, a lent spare made a node's copy surplus, and a lent disk's eviction took
the nodes' copies too.

**Fix.** An object that a node holds is repaired and drained only onto nodes, and a replicated one gets no lent spare. The state
machine drops a node's copy as surplus only if another node has one, under a new cause, so that older logs replay as before. A
lent disk evicts only its own copy.

**Tests.** `a_repair_never_goes_to_a_lent_disk`, `a_lent_disk_that_evicts_leaves_the_nodes_copy`,
`a_drain_moves_to_a_node_whatever_spares_a_lent_disk_has`, `a_nodes_unread_copy_stays_though_a_lent_disk_has_a_spare`.

**Cost.** A node can't be drained until there is another node. The log has one more cause of a drop.

**Left, or guessed wrongly.** A record does not say whether a put placed it. So a lent spare of a replicated object from an
earlier release still counts as one of its copies, though never as the only one.
