# B230: retiring two nodes of three could cost the third's objects

**Found by** an independent test of the operator's tools (model-run). It was the recorded cost of [B160](b160-drain-leaves-two-witnesses.md)'s fix.

**How it showed.** Two nodes of three were drained and stopped together, and the masters restarted. Forgetting the two empty disks dropped every object.

**Cause.** Both kept their seats until they stopped, and then the last node was no majority.

**Fix.** An empty draining disk sits only as the third beside two others, which can unseat it. Test: `two_nodes_of_three_that_are_drained_may_stop_together`.

**Cost.** Once the others are empty, the last node is the only witness, although they still run.
