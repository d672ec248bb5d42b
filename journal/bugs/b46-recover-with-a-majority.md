# B46: `recover` emptied the cache although most voters were intact

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Three of five masters died and one returned. `recover` lost every object in 8 runs of 12. With three masters it did so if a removed master was still running, which also became a voter again.

**Cause.** The forced election ended at a majority of the survivors, and judged the loss by those votes alone. Any listed master within reach was a survivor.

**Fix.** A forced election hears every survivor. A listed master that the log lacks survives only if it claims to have joined later.

**Tests.** `a_forced_election_hears_every_survivor_and_logs_that_it_lost_nothing` and `a_removed_master_that_still_runs_is_no_survivor`.

**Cost.** If a survivor dies during the election, the order lapses and must be given again.
