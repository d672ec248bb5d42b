# B2151: a busy node did not know the peers that hold its object

**Found by** a test that [failed by chance](tests-that-fail-on-a-starved-machine.md), and the review of its replacement (model-run).

**How it showed.** A worker loads a block with two copies. When the node that did not serve it is busy, it refers none of 127 reads to that worker. The other node refers over 99%. No answer is wrong.

**Cause.** A client offers to serve an object only to the node that served its transfer.

**Fix.** The load offers a block to the node of each of its usable copies, once all of its ranges have come, and opens a session for that if need be.

**Test.** `the_node_of_every_copy_hears_that_a_worker_holds_a_block`. In the old script, 14,023 of 14,051 reads then came from the peer.

**Cost.** One more short message for each further copy of a block that came from a node, and a dial that the worker would otherwise have made later. It was not measured apart.
