# B1592: an interrupted `recover` ended a drain

**Found by** an independent test of the recovery fixes (model-run).

**How it showed.** The command was stopped after it had emptied the cache. A disk that was being drained took puts again, and a second run had nothing to recover.

**Cause.** Emptying the cache forgets every disk, and only the command remembered the drains.

**Fix.** Every master notes them as it applies the recovery, and the primary logs each again when its disk has mounted.

**Test.** `the_masters_resume_a_drain_after_emptying_the_cache_and_only_once`.

**What is left.** Snapshots don't hold that list, since no rule of recovery may need a level. A drain ends if its disk stays away until a master leads that has started from a later snapshot.
The command names each such disk, if it runs to its end.
