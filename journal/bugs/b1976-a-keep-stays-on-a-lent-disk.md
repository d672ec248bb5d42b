# B1976: a keep that was confirmed while the nodes were dormant stayed on a lent disk

**Found by** a model's reading of the code, and shown by an independent test of the core (model-run).

**How it showed.** The nodes were down for 12 s. A keep was saved on another worker's disk, and never moved. Once that worker left, 0 of 16 blocks loaded.

**Cause.** Blocks moved to the nodes only while a client asked for their keep. A keep also took a spare on a dormant node for a copy on a node.

**Fix.** The audit that follows each change of the disks, and each failover, also finds kept objects that lie only on lent disks. They move as far as the nodes' bounds allow, behind the moves that clients wait for.
A keep waits for the repair of a dormant spare.

**Tests.** `blocks_that_were_kept_while_the_nodes_were_dormant_move_to_them_later_within_their_bound` and `a_keep_of_a_lenders_block_waits_for_a_node_if_its_spare_is_on_a_dormant_one`.

**Cost.** While anything is kept, an audit also scans the lent disks that have pins. Keeps that overflowed to a lent disk take the nodes' room when there is some.

**What stays.** The end of a cut between a worker and the nodes starts no audit. Such a keep moves at the next one, or when it is extended.

**What failed.** Independent tests (model-run) found four faults in the first version.

| Bug | Mend | Test |
|---|---|---|
| B2047: a client's keep timed out behind 256 of these moves | They have their own queue, and two places of the 16 | `a_keep_waits_behind_no_moves_of_blocks_that_were_kept_earlier` |
| B2048: moves that failed queued themselves again, for ever | An object is queued once, and not while its move is wanted or has just failed | `moves_that_no_client_waits_for_end_if_they_keep_failing` |
| B2080: they took all of the nodes' write budgets, so puts were declined | Past [half of a budget](b2094-puts-starve-the-moves-of-keeps.md) they stand last, until a client asks for them | `moves_that_no_client_waits_for_leave_the_write_budget_to_puts` |
| B2083: a client's keep took such a move's failure for its own | It starts afresh | The end of B2048's test |
