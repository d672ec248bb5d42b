# A primary whose core thread spun never exited

**Found by** an independent test under stress, with B1301 (model-run).

**How it showed.** The others replaced it, but it never voted again, and no supervisor restarted it. So the same request could stop each master in turn.

**Cause.** Nothing watched the core thread but the heartbeats.

**Fix.** A primary exits once one batch has taken 30 s of CPU time. A standby never does, and every master starts as one, so a slow entry in the log can't end them all or end one at each start.

**Test.** `only_a_primary_that_computes_without_end_in_one_batch_is_ended` checks the rule. No request that spins is known any more, so it has not been shown on real processes.

**Cost, and what is left.** One atomic store for each batch.
