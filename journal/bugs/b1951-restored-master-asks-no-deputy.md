# B1951: a restored master that dropped the others asked no deputy

**Found by** an independent test of [B1786's fix](b1786-one-machine-stops-every-call.md) (model-run).

**How it showed.** A cut-off master started on a copy of its folder, listed only itself, and was recovered with the real witnesses. The other side kept its lease by a deputy, and both served under one id.

**Cause.** Any recovery that dropped the absent masters passed for a backup's trial.

**Fix.** It passes for one only if it reaches no original witness.

**Test.** `a_copied_folder_that_drops_the_other_masters_cannot_take_their_only_witness`.

**Cost.** Where one host or rack has most witnesses, such a recovery now needs `--nodes-lost` and makes a new, empty cluster. The old one serves on if it is still running.
