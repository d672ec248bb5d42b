# B103: masters that thawed after a recovery raised a false alarm

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The primary and a standby froze, the operator recovered the third, and the two thawed. `history_lost` was raised, and all that had been saved since was lost.

**Cause.** [B28's](b28-two-clusters-after-recover.md) fix took a leader for a rival if it had ever opened a disk and a majority had just heard it. The two heard each other before they heard of the recovery.

**Fix.** A stall longer than an election's timeout clears that mark. It is set again only by a disk that is open and not silent, 2 s later, since heartbeats from before the stall wait in the sockets.

**Test.** `masters_that_thaw_together_are_no_rival_until_they_serve_again`, which also shows that masters which do serve again are still noticed. The tester's script and its control pass.

**Cost.** Those 2 s were unwatched, which was [B315](b315-service-just-after-a-thaw.md).
