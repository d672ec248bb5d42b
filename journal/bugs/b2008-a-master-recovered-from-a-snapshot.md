# B2008: a master that is recovered from a drive snapshot asks no deputy

**Found by** reading [B1786's fix](b1786-one-machine-stops-every-call.md), which brought it, and then shown on real processes (model-run).

**How it shows.** A master is put back to a drive snapshot from before a lender joined. It is cut off with the only witness, and `recover` passes there.
The other masters keep their lease by that lender, and serve all 10 values that the recovered side has removed.

**Cause.** The primary counts a deputy once every member has stored it. A snapshot takes that back, and the master can't tell.

**Tried and undone.** `recover` refused where one host has most seats and a witness showed a mark that the log lacked. The script still showed the bug.
That was not traced, but by reading nothing gives the witness a new mark when a lender joins.

**A likely fix.** Keep that refusal, and count a deputy only once most witnesses have stored a mark from after it.
A standby that is merely behind would then be refused too, and `--nodes-lost` would make it a second cluster, beside which the first still serves.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `recover`. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_master_that_is_cut_off_on_a_snapshot_with_the_only_witness_serves_nothing`. Its script stops at the refused `recover`, and has been deleted.
