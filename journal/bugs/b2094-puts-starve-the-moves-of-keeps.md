# B2094: puts starved the moves of keeps off a lent disk

**Found by** an independent test of the last fixes (model-run).

**How it showed.** While puts kept the nodes' write budgets spent, 40 kept blocks stayed on a lent disk for 150 s, and `status` listed nothing. None loaded once the worker had left.

**Cause.** These moves first stood ahead of all puts in a budget, and starved them ([B2080](b1976-a-keep-stays-on-a-lent-disk.md)). They were then put behind all puts. Either order starves one side.

**Fix.** Each side has a share. Once half of a disk's rate has paid for its last such move, the next one stands first. Until then it stands last, as before.

**Test.** `moves_that_no_client_waits_for_and_puts_that_would_spend_the_write_budget_each_get_half`. With real processes, all 40 blocks moved within 58 s, and B2080's script still saved all of its 50 puts and keeps.

**Cost.** While such moves remain, puts can count on only half of a write budget.
