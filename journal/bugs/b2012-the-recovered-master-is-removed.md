# B2012: both sides serve if the far side removes the recovered master

**Found by** reading the fix of [B2005](b2005-a-wiped-witness-renews-the-far-side.md), and then shown on real processes (model-run).

**How it shows.** A master is cut off with most of the witnesses, and recovered with `--nodes-lost`. The other masters stop serving, until an operator runs `masters remove` among them.
They then serve values that the recovered side has removed.

**Why no rule closes it.** The other masters hear the same if that master and those nodes were destroyed. The operator then says that the master is gone for good, and the remaining disks must serve again.
The recovered side hears the same as if the others were destroyed, and `--nodes-lost` says so. Only dropping every object at either command would hide the old values, and each exists to keep them.

A review (model-written) could not refute that, but noted that it could be narrowed. `masters remove` says nothing about nodes, so it could ask for a flag while most witnesses are silent.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `recover`. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_master_that_is_cut_off_with_most_witnesses_and_removed_serves_nothing`. Its script stops at the refused `recover`, and has been deleted.
