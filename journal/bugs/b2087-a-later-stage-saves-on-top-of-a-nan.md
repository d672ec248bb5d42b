# B2087: a later stage of a pipeline saved on top of a hidden NaN (vLLM)

**Found by** an independent test of the fix of B2067 (model-run).

**How it showed.** With two stages and an FP8 cache that skips layer 0, a hit gave wrong tokens.

**Cause.** Only the worker that sees the NaN marks its blocks. The next stage saves what it computed from them, and a sound run later fills in the first stage's part.

**Fix.** On a CPU, a quantised model or KV cache with pipeline stages runs without the cache, and the log says so once. It loads nothing either, so no keys change.

**Considered.** The mark would have to reach every worker before any of them saves that step. That takes a new message between stages, or saves that wait for a step's report.

**Test.** `test_a_model_that_can_hide_a_nan_is_cached_only_where_a_mark_stops_every_save`, which failed without the rule. The tester's script now finds nothing to load.

**Cost.** Those servers get no hits. That includes some that could hide no NaN, since we don't tell one method of quantisation from another.

**Guessed wrongly.** We first left tensor parallelism cached, taking an overflow in only one rank's heads for too unlikely. A tester then showed it ([B2170](b2170-one-rank-saved-on-top-of-anothers-nan.md)).
