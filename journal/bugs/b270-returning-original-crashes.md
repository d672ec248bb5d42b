# B270: a returning original crashed the masters

**Found by** an independent test of the fixes for swapped disk files (model-run). The simulator found it too.

**How it showed.** A displaced original returned while the primary had granted nothing since its promotion. The primary panicked, and then so did the next.

**Cause.** B93's fix charged the disk's write budget, in a list of disks that only a placement had filled.

**Fix.** The list is brought up to date first.

**Test.** `a_primary_that_has_granted_nothing_yet_fetches_from_a_displaced_file`.

**Cost.** None.
