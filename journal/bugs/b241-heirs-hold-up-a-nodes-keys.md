# B241: replacing a forgotten node stopped puts, if a lender had once left

**Found by** an independent test of the third fixes of the witnesses (model-run). [B164](b164-restart-with-every-witness-forgotten.md)'s fix caused it.

**How it showed.** A lender saved one object and left. The only node was forgotten and a new one started. No key that the old node had held could be put again, and with
over 262,144 of them no key at all.

**Cause.** The lender inherited the seat, and with it the unwitnessed end of every value that the `forget` had dropped.

**Fix.** Heirs are seated once those records have gone, and start with nothing to witness. No log that has those values would hear them.
Test: `the_keys_of_a_forgotten_last_node_do_not_wait_for_a_lender_that_has_left`.

**Cost.** The seat is vacant until the `forget` has finished, so a restart of the masters before it returns still drops the lenders' objects.
