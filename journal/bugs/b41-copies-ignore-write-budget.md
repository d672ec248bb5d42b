# Spares, repairs and drains ignored the write budget

**Found by.** Independent tests of the nodes and of the operator's tools (model-run).

**How it showed.** Reads alone wrote 120 MB to a disk that could take 3.3 MB, and a drain 50 MB to one that could take 6.5 MB a
day.

**Cause.** Only the grants of puts were charged.

**Fix.** Every copy is charged. A spare needs a budget that is three quarters full, and a repair or drain waits for credit.

**Tests.** `spares_and_drains_keep_to_a_write_budget`, which fails if copies are not charged. It takes the place of the drain's script, whose command now waits for the budget.

**Cost.** A drain onto budgeted disks takes as long as their budgets require, and is served before puts.
