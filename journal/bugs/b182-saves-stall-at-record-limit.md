# Saves that together passed the record limit stopped every put

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** At a limit of 4,000, eight prompts of 2,000 blocks were saved at once. 11,750 blocks and four of another tenant's seven puts timed out.

**Cause.** The record limit never cut a save under way, so every record was protected until the saves' deadlines.

**Fix.** If a search of every disk finds nothing while a put waits, the next one cuts saves under way, as a full disk or quota does.

**Tests.** `saves_that_together_pass_the_record_limit_all_finish`, `frozen_saves_that_hold_every_record_stop_no_put`.

**What failed.** That alone left timeouts. Each of a turn's hundreds of draws walked every protected chain, and found nothing. A turn now gives up
after four empty draws.
