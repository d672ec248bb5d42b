# B351: at a quota, smaller puts starved one just under a 32nd of it

**Found by** an independent test of the core (model-run). An earlier lead, three saves that timed out at a nearly full quota, may have been this.

**How it showed.** With no fault, 16 of 25 puts of 1.8 MB timed out at a quota of 64 MB, while hundreds of 100 KB were saved.

**Cause.** Only puts over a 32nd of the quota had a claim (B71). Smaller ones took each bit of room before there was enough for this one.

**Fix.** The largest of the small puts that wait has a claim against those that are smaller.

**Test.** `smaller_puts_do_not_starve_one_that_just_fits_a_quotas_headroom`.

**Cost.** If it gives up, under a 32nd of the quota stays unused for a second. Puts of one size are treated as before.
