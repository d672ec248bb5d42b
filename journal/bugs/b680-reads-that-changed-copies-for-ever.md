# B680: a read went from copy to copy until its deadline

**Found by** an independent [audit](../audit.md) (model-run), once: a get of 110,000 small keys ran out its 60 s on an overloaded machine, with one node of three down.

**How it showed.** Of the 45 keys from the first failure on, 14 were `UNAVAILABLE`. That is about the share that still had two copies. The audit's own run was not reproduced.
But with two nodes at `--bandwidth 1MB`, and 24 gets at once of a 30 KB object that both hold, only 6, 4 and 7 gets succeeded in 8 s. With the fix all 24 did, within 1.5 s, in three runs of three.

**Cause.** A read that has run for 50 ms more than twice its expected time is stopped, and begun again at another copy. The same test then applied there.
Small objects teach the client nothing about a node's speed. So if every copy took over about 100 ms, as on a starved client or a distant one, no read was ever left to finish.
The first guesses were a quadratic cost or a lost wake-up. Reading the client's loads and the node's lanes found neither.

**Fix.** Each restart doubles the time that the read is given.

**Cost.** A read whose second copy is stalled too leaves that one later.

**Test.** `a_read_ends_though_every_copy_is_slower_than_expected`.
