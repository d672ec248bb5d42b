# B44: the test of ballast failed now and then

**Found by** a run of CI on a fresh clone.

**How it showed.** `ballast_fills_the_masters_evicts_and_outlives_failovers` ended with fewer than 200,000 records. On a busy machine one run of eight ended with 197,645 of 217,000. In that run, as in
the first, the primary had evicted two to three keys for each that was put.

**Cause.** The product's: [B7](b07-failed-puts-evict.md). A put that was told to come back had already evicted, and the ballast gives such puts up.

**Fix.** That of B7. The test is unchanged.
