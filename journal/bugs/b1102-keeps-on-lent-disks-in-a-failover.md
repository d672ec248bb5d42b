# B1102: new keeps went to other workers' disks in a failover

**Found by** three independent tests (model-run).

**How it showed.** A lent disk opened before any node's, took saves with `keep`, and later left with them.

**Cause.** Such a save passed over its writer's own disk only. Placement went on to any open disk.

**Fix.** A put that is to be kept or pinned takes another worker's disk only if no node could take that copy, now or once it is back. A second copy may still go there if the nodes are on one host.

**Test.** `a_keep_or_a_pin_waits_for_the_nodes_to_open_after_a_failover`. [B820](b820-a-lenders-keeps-on-anothers-disk.md)'s test asserted that a keep does not wait for silent nodes. It now asserts the wait, and then the same as before.
It also asserted that a keep passes over nodes which its call has failed to write to. It now tries them again, since a restart or an overload fails writes too. But see [B1573](b1573-a-cut-off-lender-cannot-keep.md).

**Cost.** While every node is silent, such saves wait, and may be `UNAVAILABLE` until the leases end.
