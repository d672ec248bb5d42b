# Pins filled the nodes that were left

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B171](b171-long-prompt-lifts-pins.md)'s fix.

**How it showed.** With four disks of five dormant, one tenant's pins filled the fifth, and every tenant's puts were refused.

**Cause.** The bound on pins counts dormant and draining disks, so that a reboot lifts none. Nothing else lifted them any more.

**Fix.** Pins may also hold no more than three quarters of the disks in service.

**Test.** `pins_leave_a_part_of_the_nodes_that_are_left_and_a_reboot_lifts_none`.

**Cost.** While over two thirds of the nodes' room is away, puts may lift pins that would fit once it is back.
