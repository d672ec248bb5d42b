# B2170: one rank saved what another rank's NaN had spoilt (vLLM)

**Found by** an independent test of the fix of B2087 (model-run).

**How it showed.** `vllm serve -tp 2` ran a model with an int8 layer on a CPU. One token overflowed float16 in a head of rank 0. Two of three later hits gave other tokens.

**Cause.** The int8 layer rounded the NaN away before the ranks added up their results. Only rank 0 marked its blocks, so rank 1 saved its spoilt half. A sound request filled in the other.

**Fix.** The rule of [B2087](b2087-a-later-stage-saves-on-top-of-a-nan.md) covers tensor parallelism too.

**Test.** `test_a_model_that_can_hide_a_nan_is_cached_only_where_a_mark_stops_every_save`, whose cases with two ranks failed before.

**Cost.** On a CPU, a quantised model or KV cache with several ranks gets no hits.
