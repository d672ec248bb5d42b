# B811: a rack stayed unknown to placement after its drain was cancelled

**Found by** the simulator, with `--racks --upgrades` 4000730 and five of 4,000 more, at cce27b73. No release has it.

**How it showed.** A save with `beside` lay in another rack. In the story, with two racks, both copies of a put went to one.

**Cause.** Placement lists each rack's disks, without those that are draining. It made that list again only when a disk opened, closed or changed its health.
So a disk that had restarted during its drain was in no rack after the drain was cancelled, until some disk next changed.

**Fix.** The catalog reports a change of drain or rack, and placement lists the disks again.

**Test.** `a_rack_whose_drain_was_cancelled_takes_copies_and_keeps_its_conversations`.
