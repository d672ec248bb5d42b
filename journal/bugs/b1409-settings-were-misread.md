# B1409: two settings were misread

**Found by** an independent test of the operator's tools, and one of files as people write them (model-run).

**How it showed.** `rack = 1.10` put a node in rack 1.1. `KVKEEP_WITNESS=false` was refused beside a write budget.

**Cause.** A number in the file was parsed and printed again before the flag saw it. The command line's parser counts a variable that is set to false as a conflict.

**Fix.** A flag gets a number as it was written. Only if it refuses that text, as with `2e6` for a count, does it get the plain form. The node checks the conflict on the parsed values.

**Test.** `a_label_that_looks_like_a_number_stays_as_it_was_written`, which failed before the fix, and `a_switch_that_is_off_conflicts_with_nothing`.

**Cost, and what is left.** A node with such a label changes its rack or host at the upgrade, to the one that was meant.
The first fix made the real conflict exit with 1, so a unit would have restarted for ever. An independent test found that (B1640), and it exits with 2 again.
