# B521: an election overtakes a recovery, and the next failover stops the masters

**Open. Found by** the simulator: `--turn-back`, seed 517603 at bfaf94e7 and at 939d6c7a. No release has it, and it has not been run on real processes.

**How it shows.** `recover` has sent its number to a witness, and then the masters elect a primary without the order, since one of them has returned.
The command's next request is answered as done, and the cluster serves. When another master next leads, it finds the number, and all stand down.
`status` then asks for `recover`, and says that it empties the cache. No wrong value is served.

**Cause.** A master does not stand down for the recovery that it is storing itself. It keeps that exemption as the primary, though it will never log the number.

**A fix that has not been tried.** When `recover` is asked again and finds a primary beside a number that it has sent, the master stands down for that number
and carries the order out. `store_on_witnesses` must then keep the number, where it now draws a higher one, or `may_keep` gives up the cache.
