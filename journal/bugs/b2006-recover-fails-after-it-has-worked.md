# B2006: `recover` failed after the masters had finished its recovery

**Found by** reading, in a review of the changed checks (model-written).

**How it showed.** The command was stopped after its first step, and the masters took the last one by themselves. It then repeated its order for its whole timeout, and failed.

**Cause.** The master that it asked had become a standby, which refuses an order while there is a primary.

**Fix.** After such a refusal the command asks whether the cluster is well, as it does at its start. If so, it waits for the disks and reports as usual.

**Test.** `a_command_that_is_held_up_while_the_masters_finish_its_recovery_reports_that`, which failed before the fix.

**Cost.** None.

**A lead that was wrong.** The same reading said that `masters remove` does not wait for its change to commit. It does, since `status` lists a master until then.
In six runs with both standbys frozen, the command waited, and the master stayed removed when all were killed just after it.
