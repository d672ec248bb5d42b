# B1787: a node that started while the real masters paused followed a trial

**Found by** an independent test of the fix for B1590 (model-run).

**How it showed.** The trial had one of its three addresses. The node stored the trial's recovery, and stayed away until it was restarted.

**Cause.** A disk joined masters of its id at any one address.

**Fix.** It does so only if they are not restored, and have had no recovery that it does not know of. [B1715](b1715-diskless-trial-stops-workers.md) has the rule and its cost.

**Test.** `a_trial_at_a_retired_address_is_never_heard_and_never_keeps_a_process_from_the_real_masters`. The script showed the bug before the fix, and not after.
