# B1527: with a long `lookup_timeout`, frozen masters and a flush ended SGLang

**Found by** an independent test of the connectors (model-run).

**How it showed.** With 120 s, the scheduler died as its storage threads would not stop.

**Cause.** SGLang waits 60 s for those threads. Loads and saves were capped at 30 s, but lookups were not.

**Fix.** Lookups have the same cap.

**Test.** `test_no_option_makes_a_lookup_outlast_sglangs_patience`.

**Cost.** A `lookup_timeout` above 30 s counts as 30.
