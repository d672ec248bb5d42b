# B2094: puts starve the moves of keeps off a lent disk

**Open. Found by** an independent test of the last fixes (model-run).

**How it shows.** While puts kept the nodes' write budgets spent, 40 kept blocks stayed on a lent disk for 150 s, and `status` listed nothing. None loaded once the worker had left.

**Cause.** B2080's fix lets these moves go on only while the budget is nearly full, so that they don't starve the puts. Neither gets a share of its own.

**Fix.** None was tried.

**Test.** `tests/known_bugs/keeps/puts_starve_moves_of_keeps.py` is expected to fail.
