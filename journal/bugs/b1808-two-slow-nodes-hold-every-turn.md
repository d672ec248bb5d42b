# B1808: calls that each needed two slow nodes held every turn

**Found by** an independent test of B1311's fix (model-run).

**How it showed.** While 24 threads read from two slow nodes, 20 of 20 gets from a healthy one timed out.

**Cause.** Only calls that are left with one node count toward that node's share of the turns.

**Fix.** There are a quarter as many spare turns. One goes only to a call whose nodes have no large transfer of this client's, so a slow node holds at most one. All 20 gets now hit.
Spare turns are counted apart from the others, or a stream of narrow calls would starve a wide one. A share for each set of nodes was not built, since three slow nodes make seven sets.

**Tests.** `calls_that_each_need_several_slow_nodes_hold_up_no_load_from_another` and `spare_turns_are_few_and_cost_an_older_call_no_turn`, which both fail without it.

**Cost.** A busy client of a large cluster moves 20 calls at once, where it moved 16. While slow nodes hold the other turns, each healthy node serves that client one call at a time.
