# B370: a primary whose core thread ran only for moments was never replaced

**Found by** an independent test of the fix for [B44](b44-one-thread-carried-the-heartbeats.md) (model-run).

**How it showed.** The primary's `core` thread ran for 5 ms between pauses of 2.5 s, for 15 s. There was no election, and 3 puts of 17 were saved within their second.

**Cause.** Other threads repeat a held-up core thread's heartbeats for 3 s, and each tick began those 3 s afresh.

**Fix.** Its pauses of three election timeouts or more add up, and other time takes from the sum. A shorter pause is always covered (`io/master/pulse.rs`).

**Tests.** `a_primary_whose_core_thread_runs_only_for_moments_is_replaced` failed without the fix. `only_long_pauses_of_the_core_thread_add_up` also has the pauses that must cause no election.

**Cost.** Two pauses in a row of about 2 s each now cause an election.

**Left on purpose.** Pauses of up to about 1.2 s, one after another, keep the primary. [Overloaded masters](../many-machines.md) have paused for a second at a time, and an election would only add to their load.
