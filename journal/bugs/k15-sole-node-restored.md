# K15: a sole node's objects stayed hidden with its original disk back

**Found by** an independent test of restored disks (model-run).

**How it showed.** Under `kvkeep up --nodes 1`, after a restore and its undoing, every get was `UNAVAILABLE` until `resume`.

**Cause.** The backup took a new id and the only seat, so the next roll call waited for it.

**Fix.** `up` and the chart run two witnesses beside a sole node, and the guides ask for the same.

**Test.** `a_sole_nodes_disk_may_be_restored_and_put_back_with_no_command`.

**Cost.** Two processes and 2 MiB.

**What no rule can close.** With just one witness, the backup alone confirmed the removes of its time. Masters that restart beside the original see the same whether their log has lost such a remove or there was none.
So they must hide the objects. The only other way is to confirm nothing on a backup, which is a longer outage.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): restarted masters change no seat, so the backup never takes it. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `the_only_witness_is_restored_and_then_its_original_is_put_back`. Its script and control pass. The script has been deleted.
