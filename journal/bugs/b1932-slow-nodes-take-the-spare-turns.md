# B1932: more slow nodes take the spare turns too

**Found by** an independent test of [B1808's fix](b1808-two-slow-nodes-hold-every-turn.md) (model-run). It is what is left of that bug.

**How it shows.** Two slow nodes hold a client's 16 turns, and long reads from four more hold its spare ones. Then 14 of 20 gets from a healthy node time out. With three more, none does.

**Cause.** Nothing says that an idle node is slow before it has had a turn.

**Fix.** A spare turn that has been held for 200 ms is given again, but only to a call whose nodes are idle and have been fast enough to end it in that time.
A node that was never tried counts as fast, so each slow node costs one such wait. When the client's own link is full, every node that it has tried has been slow, and the limit holds.

More spare turns would only have raised the number of nodes that it takes. The backlogs that nodes report were not used, since a node can't tell its own full link from the client's.

**Tests.** The stories `slow_nodes_on_the_spare_turns_hold_up_a_load_from_a_healthy_node_only_briefly` and `when_every_node_has_been_slow_no_spare_turn_is_given_again`.

**Cost.** When its link first fills, a client may start 20 more calls a second, until it has tried each node that it remembers as fast.
