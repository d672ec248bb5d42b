# B1311: one slow or frozen node failed loads from healthy ones

**Found by** an independent test of the clients (model-run).

**How it showed.** With 16 gets waiting on a slow drive, 40 of 76 loads from healthy nodes ran out of time. With a `recompute_rate` and a frozen node, 24 of 25 did.

**Cause.** A client protects its link with 16 turns, and for loads with a rate, a window. Calls on a slow node stay while the others leave, so that node came to hold all of either. A turn was freed only if its node was silent.

**Fix.** What a node holds beyond its share delays no other node. The share is a quarter of the turns, and counts the calls that are left with only that node. In the window it is a third, and applies once one of the node's reads has taken longer than the window's period of 70 ms.

Freeing the turns of a node that moves no bytes, as the report suggested, was not built. A node that trickles would still have held them all.

**Test.** `slow_nodes_that_have_every_turn_hold_up_no_load_from_another`, the two stories after it, and `a_node_that_is_behind_with_a_whole_window_holds_up_no_load_from_another`. All four failed before the fix.

**Cost, and what is left.** A client whose calls each go to one node may move more than 16 at once. Several slow nodes at once could still hold every turn ([B1808](b1808-two-slow-nodes-hold-every-turn.md)). A small load can still be lost in the first 100 ms of a freeze.
