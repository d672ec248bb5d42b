# B1653: draining a lent disk ended pins

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A drain moved 140 pins to a smaller lender's empty disk, and 21 ended. The nodes had room for those pins.

**Cause.** Copies between disks took any free room, with no look at the limits on pins. They could fill one node's disk with keeps in the same way (B1604), or a lender's (B1658).

**Fix.** A pinned copy goes only where those limits have room, unless no disk could then take it.

**Test.** `a_lent_disks_pins_are_drained_to_disks_that_may_hold_them` and `a_drain_leaves_a_quarter_of_each_disk_free_of_keeps`.

**Cost.** Each such copy looks at every disk, and may evict on a node while a lender has free room.
