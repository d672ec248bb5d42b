# B2151: a busy node may not know the peers that hold its object

Open. **Found by** a test that [failed by chance](tests-that-fail-on-a-starved-machine.md), and the review of its replacement (model-run).

**How it shows.** A worker loads a block with two copies. When the node that did not serve it is busy, it refers none of 127 reads to that worker. The other node refers over 99%. No answer is wrong.

**Cause.** A client offers to serve an object only to the node that served its transfer.

**Not tried.** Offering it to each copy's node would add messages to every load. The bug costs only time, and was found too late to measure that.

**Test.** `tests/known_bugs/turns/busy_node_knows_no_peer.py`.
