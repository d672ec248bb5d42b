# B245: a dead node inherited the only seat, and cost the new nodes' objects

**Found by** an independent test of the third fixes of the witnesses (model-run). [B164](b164-restart-with-every-witness-forgotten.md)'s fix caused it.

**How it showed.** One node of four had died. The other three were forgotten and replaced. Removes failed, a restart hid everything, and forgetting the first dropped it.

**Cause.** That node took the vacant seat, and no new one could be seated without its word.

**Fix.** Absent nodes no longer inherit seats. Test: `new_nodes_do_not_depend_on_a_dead_one_that_had_no_seat`.

**Cost.** That opened B164 again for such nodes, until a blank panel closed it.
