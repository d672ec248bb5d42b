# B1402: `masters add` and `remove` could be dropped

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The command said that the change was under way, and it never came.

**Cause.** A primary answers once the change is appended, and its successor may discard that entry.

**Fix.** The command repeats the request until the change shows, also after a lost answer.

**Test.** `a_change_of_masters_that_a_failover_discards_is_made_again`.
