# B1119: pins ended early

**Found by** an independent sweep of the simulator's seeds (model-run).

**How it showed.** Pins ended after a node's reboot, under hot reads, or when another tenant's lent disk failed or was drained.

**Cause.** There were four. A dormant disk shrank a bound at once. Spares counted toward a lent disk's bound. Room that was promised on a lent disk was spent on the nodes.
And when moved copies passed the nodes' bound, the tenant with the most pins paid.

**Fix.** Until a dormant disk departs, pins end only for a put that does not fit beside them and would fit after. That put waits for them. The catalog counts the extra copies of pinned objects, and the bounds leave them out.
A promise holds bound by bound. A tenant answers for what it has moved to the nodes.

**Test.** The first four stories in `lasting_pins.rs`. The simulator no longer excuses an early end because some disk is lent or dormant, or a fault was recent.
That showed a fifth cause, in `--upgrades --replay 154`. A new primary pinned a block before it had counted its outage, and the pin lapsed at once. Ends now go by the latest time that it may be.
It also showed a mistake in the first fix, which took the copy with the highest generation for the extra one. Each disk counts its own generations. The catalog now notes which copy came last.

**Cost.** Keeps that a drain moves off a lent disk may hold the nodes past their quarter until they end. No new pin is granted there meanwhile.
