# A put that the pins refused emptied its tenant

**Found by.** An independent test of the operator's tools (model-run). It was new with the fix of B71.

**How it showed.** With 20 MB pinned in a quota of 100, a put of twice 42 MB was refused, and only the pins were left.

**Cause.** The large put kept its claim on the quota while other puts were under way, though it could never be met. Small puts evict until they fit beside a claim, so each try evicted again.

**Fix.** A put that finds too few victims is refused at once, unless it would fit once the puts under way have ended. A small put's refusal no longer ends another's claim.

**Test.** `a_put_that_cannot_fit_beside_the_pins_has_no_other_put_evict_for_it`. The tester's script now leaves 97 MB.

**Cost.** Such a put looks over the tenant's unpinned objects twice.
