# B1911: after lost history, `drain` called a full disk empty

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The masters ran on old folders, and `status` said `history_lost`. `drain` exited 0 for a disk with 30 kept objects, which were lost when it was retired. `backup` replaced a newer file.

**Cause.** Both commands believed the masters' records, which were known to be old.

**Fix.** Both fail while history is lost. A drain also waits for a roll call to end, since until then the loss may not have shown.

**Test.** `masters_that_have_lost_history_call_no_disk_empty_and_replace_no_backup`.

**Cost.** A backup first asks for the status.
