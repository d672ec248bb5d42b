# B2090: a sound prefix stayed marked after a stale NaN (vLLM)

**Found by** an independent test of the fix of B2067 (model-run). It was never released.

**How it showed.** With `--kv-cache-dtype bfloat16`, a stale NaN lay in a part of a block that the kernel did not read. Every answer was right, but nothing that began with that system prompt was saved again.

**Cause.** Such a server can't hide a NaN, but was checked as if it could. A marked block stays so while vLLM's own cache holds it.

**Fix.** Caches of 16 bits are not checked unless the model is quantised.
For one that is, we don't know which values a kernel reads, so the mark stays. But the workers report it, and the scheduler takes those blocks out of vLLM's prefix cache. The next request computes the prefix again, and saves it.

**Test.** `test_a_nan_beside_a_system_prompt_stops_no_later_save` has a case for each half, and each failed without it.
`test_a_quantised_model_saves_no_chunk_of_a_step_that_ended_in_a_nan` needs a hit on marked blocks, so it now turns the eviction off. Its assertions are the same.

**Cost.** The request that met the NaN is not saved, and its prefix is computed once more.

**Left out.** A model with recurrent layers evicts nothing. Its states have no marks, so a spoilt one would pass for sound beside attention blocks that were computed again.
vLLM clears such a model's blocks of full attention as it gives them out, so by reading it meets no stale NaN there.
