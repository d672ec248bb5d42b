# B1307: a full master never let a restarted node back in

**Found by** an independent stress test (model-run).

**How it showed.** In a surge past `--max-connections`, a waiting client took each restarting node's place. The clients that were in then had no hits.

**Cause.** Nodes and clients had the same claim to a place.

**Fix.** A node that finds no place takes that of the client which came last. Keeping places free would need a count of the nodes, which a master that has just started lacks.

**Test.** `test_a_restarted_node_gets_into_a_full_master`, which failed before the fix.

**Cost, and what is left.** That client is turned away, like those that came after it.
