# B521: an election overtakes a recovery, and the next failover stops the masters

**Found by** the simulator: `--turn-back`, seed 517603 at bfaf94e7. No release has it.

**How it shows.** `recover` has sent its number to a witness, and then the masters elect a primary without the order, since one of them has returned.
The command's next request is answered as done, and the cluster serves. When another master next leads, it finds the number, and all stand down.
`status` then asks for `recover`, and says that it empties the cache. No wrong value is served.

**Cause.** A master does not stand down for the recovery that it is storing itself. It kept that exemption as the primary, though it would never log the number.

**Fix.** When the request is repeated and finds a primary beside a number that was sent, the master stands down for that number and carries the order out.

**Test.** `a_recovery_that_an_election_overtakes_is_finished_and_keeps_every_object`, on real processes.

**If the request is never repeated,** the primary now [finishes the recovery itself](../recover.md#an-interrupted-recovery).
