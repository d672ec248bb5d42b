# B1541: a `recover` that emptied the cache ended every drain

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A drained disk took puts again, and they were lost when its node was retired.

**Cause.** Emptying forgets every disk, and each mounts as a new one.

**Fix.** The command drains again each disk that was draining when it began, and names any that is away. Keeping the flag in the catalog would have needed a new level.

**Test.** `a_recovery_that_empties_the_cache_says_so_and_ends_no_drain`.

**Cost, and what is left.** The drain is still lost if the command is interrupted just after the cache is emptied.
