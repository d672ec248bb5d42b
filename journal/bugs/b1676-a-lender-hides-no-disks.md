# B1676: one lent disk hid `no_disks`

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With every node drained, `status` listed no problem while other tenants' puts were `UNAVAILABLE`.

**Cause.** A lent disk counted as taking puts, though it takes only its own tenant's.

**Fix.** The problem is also listed if the cluster has nodes' disks, and none takes puts.

**Test.** `a_lent_disk_does_not_make_up_for_drained_nodes`.

**Cost.** A cluster that moves to lenders alone has the problem until its nodes' disks are forgotten.
