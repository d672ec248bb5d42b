# B82: after any purge, forgetting a witness dropped objects that were never hidden

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** A stalled roll call, a purge of any tenant, and the advised `forget` made objects miss that had been saved since the restart.

**Cause.** Abandoning a call was logged as a purge, and each purge's bound must be above the last one's.

**Fix.** It is no purge any more. The primary drops the records that the call hides, and ends the call after the last. A new primary starts
that over. Logs that hold the old command apply as before.

**Tests.** `forgetting_a_witness_after_a_purge_drops_only_what_is_hidden` and `a_restart_while_hidden_objects_are_being_dropped_brings_none_back`.
The simulator had let an abandoned call drop anything. It now requires exactly the records that the call hid.

**Cost.** The hidden keys are `UNAVAILABLE` until they have been swept, where they missed at once, and their bytes are not zeroed.
