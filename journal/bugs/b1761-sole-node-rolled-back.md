# B1761: `up --nodes 1` waits 10 s at each start after a return to 0.4.0

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** Every object was hidden for that long.

**Cause.** The `up` of 0.4.0 does not start the second witness, and a roll call gives it a lease to speak.

**Fix.** In a folder that an earlier release made, `up` adds a sole node's witnesses only at a start after `kvkeep upgrade finish`, when there is no way back.

**Test.** `a_sole_node_gets_no_witness_while_it_could_go_back_to_0_4_0`.

**Cost.** Until then that node is the only witness, as it was under 0.4.0 ([K15](k15-sole-node-restored.md)).
