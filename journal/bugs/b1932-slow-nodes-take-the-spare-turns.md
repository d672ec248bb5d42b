# B1932: more slow nodes take the spare turns too

**Found by** an independent test of [B1808's fix](b1808-two-slow-nodes-hold-every-turn.md) (model-run). It is what is left of that bug.

**How it shows.** Two slow nodes hold a client's 16 turns, and long reads from four more hold its spare ones. Then 14 of 20 gets from a healthy node time out. With three more, none does.

**Cause.** Nothing says that an idle node is slow before it has had a turn.

**Fix.** **Open,** and none was built. More spare turns would only raise the number of nodes that it takes. Taking a spare turn back after a while would remove the limit when the client's own link is full,
since every node then looks slow. A fix needs to tell those two apart, perhaps by the backlogs that nodes report.

**Test.** `tests/known_bugs/turns/slow_nodes_take_the_spares.py` is expected to fail.
