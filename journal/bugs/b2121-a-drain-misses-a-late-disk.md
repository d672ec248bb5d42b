# B2121: `drain` leaves out a disk that is still listed at its node's old address

Open. **Found by** an independent test of the operator's tools (model-run).

**How it shows.** A node with two disks restarted at a new address, and one of them joined late. `drain ADDRESS` emptied the other, and said to stop the node. Retiring it then lost 25 of 200 kept objects.
The tester also saw `drain OLD_ID` say the same of a moved file, whose new id held all of its objects.

**Cause.** The command knows a node's disks only by their last logged address. [B2120](b2120-a-drain-misses-a-new-id.md)'s fix takes in a late disk only if it mounts before the others are empty.

**What failed.** The command was made to wait while another disk of that host was silent, held objects and was not dormant. A disk that was 1 s late was then drained, and one that was 15 s late still lost 25 objects.
The wait would also never end beside a stalled disk. To wait for dormant disks too would block a drain whenever another node on that host is down, and `status` does not tell that from a late disk. It stayed out.

**Test.** `tests/known_bugs/operator/drain_misses_a_late_disk.py`.
