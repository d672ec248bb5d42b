# B1785: a process that started during a trial refused the real masters afterwards

**Found by** an independent test of the fix for B1590 (model-run).

**How it showed.** A backup was tried with no disks at a retired address. Nodes that restarted meanwhile stayed away after the trial had ended.

**Cause.** A process never joins a cluster whose successor it has met, and it counted the trial as one.

**Fix.** A successor counts as met only through a master that is no trial's. [B1715](b1715-diskless-trial-stops-workers.md) has the rule and its cost.

**Test.** `a_trial_at_a_retired_address_is_never_heard_and_never_keeps_a_process_from_the_real_masters`. The script showed the bug before the fix, and not after.
