# B233: `purge` said "refused" though it had taken effect

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With two witnesses of three down it exited 1, and every object missed afterwards.

**Cause.** The primary answers "busy" so that the command tries again, and at its deadline the command took that for a refusal.

**Fix.** It exits 4, and says that the purge may have taken effect.

**Test.** `a_purge_that_lacks_its_witnesses_is_unavailable_and_not_refused`. It cost nothing.
