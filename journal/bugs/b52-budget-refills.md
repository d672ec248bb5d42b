# Each remount refilled a disk's write budget

**Found by.** An independent test of the core (model-run).

**How it showed.** With six restarts of its node, a disk took 21 MB where its budget allowed 5.

**Cause.** The primary made a full budget for each mount.

**Fix.** It keeps a disk's credit for as long as its budget stays the same.

**Tests.** `a_restart_of_its_node_does_not_refill_a_write_budget`.

**Cost.** None.
