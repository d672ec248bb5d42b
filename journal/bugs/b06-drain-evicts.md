# A drain evicted beside an empty disk, and skipped a dormant one

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** The node with the room restarted for 2 s, and a drain evicted 18% of a cluster that was 61% full. So did
ordinary puts. A drain by address exited 0 with a dormant disk untouched.

**Cause.** Placement waited for a disk in quarantine, but not for a silent one. The command chose only open disks.

**Fix.** A drain waits while any disk that has room is away and has not departed, is unreachable for clients, or is over its write
budget. Puts wait for one that is within its lease. The command covers every disk at the address, and fails for a dormant one once
the others are empty.

**Tests.** `a_drain_waits_for_the_node_that_has_the_room`, `puts_wait_while_the_node_that_has_the_room_restarts`,
`a_drain_passes_over_a_disk_that_clients_cannot_reach`, `a_drain_by_address_fails_for_a_dormant_disk_once_the_others_are_empty`.

**Cost.** If the only node with room dies, puts are `UNAVAILABLE` for a lease, and a drain waits until that disk is forgotten or
has been away for an hour.
