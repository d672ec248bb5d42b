# B374: `drain` by address also drained another machine's disk

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One machine was down, and another's node took its address. `drain` of that address marked both machines' disks. The first returned, was emptied unasked, and 84 of 400 objects were evicted.

**Cause.** The command chose every disk whose last address matched.

**Fix.** It keeps to the host whose disk is open at that address. If none is, and disks of several hosts were last there, it asks for an id.

**Test.** `a_drain_by_address_spares_the_disk_of_another_host_that_had_it`, which failed without the fix.

**Cost.** If a node has changed its `--host` and kept its address, a disk that it left behind must be named by its id.
