# B1593: a purge that had run was reported as refused

**Found by** an independent test of the recovery fixes (model-run).

**How it showed.** The primary died during a purge, and its successor of 0.4.0 did not know the repeated request. The command said "refused", and the tenant was empty.

**Cause.** Only the last answer was reported.

**Fix.** Once any try may have run, a refusal or the lack of a primary is reported as unconfirmed, with exit status 4.

**Test.** `a_purge_that_is_refused_after_a_lost_answer_is_unconfirmed`.
