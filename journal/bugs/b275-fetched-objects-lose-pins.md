# B275: objects fetched from a displaced original lost their pins

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it showed.** After a clone had fetched 300 pinned objects, an unpinned flood evicted up to 291 of them.

**Cause.** The pin passed to the new copy. When the lacking one was then dropped, the new one took over its rank, without a pin. A stand-in on the same disk met the same.

**Fix.** A copy that takes over another's rank keeps its own pin.

**Test.** `a_primary_that_has_granted_nothing_yet_fetches_from_a_displaced_file`.

**Cost.** None.
