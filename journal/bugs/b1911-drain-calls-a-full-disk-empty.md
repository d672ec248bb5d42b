# B1911: after lost history, `drain` called a full disk empty

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The masters ran on old folders, and `status` said `history_lost`. `drain` exited 0 for a disk with 30 kept objects, which were lost when it was retired. `backup` replaced a newer file.

**Cause.** Both commands believed the masters' records, which were known to be old.

**Fix.** Both fail while a node's disk shows lost history. They also wait for a roll call to end, since until then the loss may not have shown.

**Test.** `masters_that_have_lost_history_call_no_disk_empty_and_replace_no_backup`.

**Cost.** No backup can be taken while a roll call hides objects.

**What failed.** An independent test of the first version (model-run) found that `backup` did not wait (B1944), and that one lender's mark stopped every backup and drain (B1947).
The mend of B1944 then waited only until the absent witnesses turned dormant, which rerunning its script showed. Both commands now wait for as long as `status` lists `history_unconfirmed`
(`a_backup_and_a_drain_wait_for_the_witnesses_even_once_the_roll_call_has_stalled`, which failed before).
