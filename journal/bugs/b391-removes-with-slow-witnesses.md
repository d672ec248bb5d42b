# B391: removes fail while the primary keeps stalling and its witnesses take over 2 s

**Found by** an independent test of [B390](b390-removes-on-a-stalling-primary.md)'s fix (model-run). It is what that leaves of the cost of [B315](b315-service-just-after-a-thaw.md)'s second fix.

**How it shows.** The nodes' syncs take 2.2 s, and the primary stalls for 0.35 s each second. Puts are saved, and every remove is `UNAVAILABLE` after 15 s. f423c88 confirmed them. With syncs of 1.6 s the slowest took 13.8 s.

**Cause.** A remove waits for an entry that shows service. That takes a witness's answer that was asked for within 2 s or since the last stall, or else 2 s with no stall. Neither comes, so it takes entry after entry.

**Fix.** [`recover` fences the witnesses](../recover.md), so their answer is all that a remove needs. The proof of service is deleted.

**Test.** `a_primary_that_keeps_stalling_confirms_removes_through_a_slow_witness`, which delays the node's link instead of its syncs. It replaces a script that showed the bug at 6b3d1a5.
