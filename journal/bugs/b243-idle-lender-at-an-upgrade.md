# B243: after an upgrade, a lender that saved nothing and left stopped its tenant's puts

**Found by** an independent test of the third fixes of the witnesses (model-run). [B163](b163-newer-folder-put-back.md)'s fix caused it.

**How it showed.** After an upgrade from 70c00c5, every put of the tenant was `UNAVAILABLE` until that disk was forgotten.

**Cause.** That build leaves such a lender seated, and after a doubt it may no longer leave unasked.

**Fix.** A doubt does not wait for idle lenders that are all dormant, since they were due to leave. It costs nothing.
Test: `an_idle_lender_that_left_under_an_earlier_release_holds_up_no_put`.
