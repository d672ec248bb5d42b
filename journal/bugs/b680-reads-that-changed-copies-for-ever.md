# B680: a read went from copy to copy until its deadline

**Found by** an independent [audit](../audit.md) (model-run), once: a get of 110,000 small keys ran out its 60 s on an overloaded machine, with one node of three down.

**How it showed.** About a third of the keys were `UNAVAILABLE` from the first failure on. That is the share that still had two copies.

**Cause.** A read that has run for 50 ms more than twice its expected time is stopped, and begun again at another copy. The same test then applied there.
Small objects teach the client nothing about a node's speed. So if every copy took over about 100 ms, as on a starved client or a distant one, no read was ever left to finish.
The first guesses, a quadratic cost or a lost wake-up, were wrong.

**Fix.** Each restart doubles the time that the read is given.

**Cost.** A read whose second copy is stalled too leaves that one later.

**Test.** `a_read_ends_though_every_copy_is_slower_than_expected`.
