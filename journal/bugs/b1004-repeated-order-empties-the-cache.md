# B1004: a repeated order emptied a cache that had lost nothing

**Found by** an independent test of the masters (model-run).

**How it showed.** A survivor was held up for 9 s, so the order lapsed and the command gave another. The same followed when an interrupted `recover` was run again after its master had restarted, which was a documented limit.

**Cause.** No number is used twice, and a log that skipped one kept nothing.

**Fix.** A log may skip numbers, and the roll call's marks decide. Its winner logs each skipped number as lossless, so no entry applies differently.

That alone would be unsafe, by reading. A recovery that empties the cache seats new witnesses without the old ones, so it can confirm new values and leave no mark on them. Such a recovery now takes a multiple of 64, and a log that skips a multiple keeps nothing. Giving the lapsed order again was rejected, since two sets of survivors could then carry out one number.

**Test.** `a_recovery_keeps_the_cache_after_an_order_has_lapsed_or_its_master_has_restarted`. The simulator now excuses an emptied cache only where `status` had announced it.

**Cost, and what is left.** An interrupted attempt that drew a multiple of 64 still makes the next one empty the cache. So does any on a log that names no witnesses. A recovery by 0.4.0 takes no such multiple, so only its marks show it.
