# One tenant's small pins had another's prompts declined

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B173](b173-long-prompt-evicts-itself.md)'s fix.

**How it showed.** A tenant with a small quota pinned 900 objects, at a limit of 1,000 records. Another's prompts were declined after 89 blocks, though its lone keys all stayed.

**Cause.** The longest chain was reckoned beside every pinned record, even those past their tenant's share, which make way.

**Fix.** Another tenant's pins count only up to its share.

**Test.** `pins_past_their_tenants_share_of_the_records_decline_no_others_chain`.
