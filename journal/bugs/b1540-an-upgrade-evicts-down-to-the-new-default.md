# B1540: an upgrade evicted down to the new default record limit

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A roll from 0.4.0, with no puts, took a cache from 385,500 blocks to 240,500. With many keeps it stopped every put.

**Cause.** The fix of [B823](b823-the-record-limit-overfilled-memory.md) halved the default.

**Fix.** Unless an operator gave the limit, a new primary starts it at what it finds stored. It falls by a record for every ten blocks saved, and never below what leaves the pins their bound.

**Test.** `a_cache_over_the_default_limit_opens_whole_takes_puts_and_shrinks_as_they_come`.

**Cost.** Until it has shrunk, such a cache needs as much memory as it did before the upgrade.
