# B1501: a kept tail followed its head onto another worker's disk

**Found by** an independent test of the core (model-run).

**How it showed.** With no fault, kept blocks went to a lent disk, and left with its worker.

**Cause.** A chain's stripe prefers the disks of its earlier blocks.

**Fix.** That of [B1102](b1102-keeps-on-lent-disks-in-a-failover.md).

**Test.** `a_kept_tail_does_not_follow_its_head_onto_another_workers_disk`, which was written after that fix.

**Cost.** None.
