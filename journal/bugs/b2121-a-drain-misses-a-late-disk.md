# B2121: `drain` leaves out a disk that is still listed at its node's old address

Fixed in 0.6.0. **Found by** an independent test of the operator's tools (model-run).

**How it shows.** A node with two disks restarted at a new address, and one of them joined late. `drain ADDRESS` emptied the other, and said to stop the node. Retiring it then lost 25 of 200 kept objects.
The tester also saw `drain OLD_ID` say the same of a moved file, whose new id held all of its objects.

**Cause.** The command knows a node's disks only by their last logged address. [B2120](b2120-a-drain-misses-a-new-id.md)'s fix takes in a late disk only if it mounts before the others are empty.

**What failed.** The command was made to wait while another disk of that host was silent, held objects and was not dormant. A disk that was 1 s late was then drained, and one that was 15 s late still lost 25 objects.
The wait would also never end beside a stalled disk. To wait for dormant disks too would block a drain whenever another node on that host is down, and `status` does not tell that from a late disk. It stayed out.

## How it ended

The running node already told the primary of each file that it had not opened, and `status` now gives that with its other disks. While there is such a file, and some disk with objects is away, `drain` waits for it and fails after 5 s. It also no longer says to stop a node whose other disks hold objects.

**Tests.** `a_drain_waits_for_a_late_disk_of_a_node_that_has_changed_its_address`, and two in `cli/src/disks.rs`.
