# B261: LMCache stored wrong state for recurrent layers

**Found by** an independent test of the fixes of the adapters (model-run).

**How it showed.** LFM2 through kvkeep's connector to LMCache gave wrong tokens on a hit, in both transfer modes, and also with `--separate-object-groups`.

**Cause,** by reading. vLLM keeps a recurrent state only at a few places, and LMCache stores whatever block a request's table has at each chunk's end. That may be the null block,
or a state that has run on. The connector took it that LMCache knew which were valid.

**Fix.** A model with recurrent layers runs without the cache there, and the log says so. Storing only the states that vLLM offers would not do: by default one object holds all of a chunk's
layers, so the attention of the chunks before a state could not be stored. kvkeep's own connector caches these models.

**Test.** `test_a_model_with_recurrent_layers_runs_without_the_cache` in `test_lmcache.py`.

**Cost.** Those models, which the manual listed as untested, get no hits through LMCache, nor from its own memory.
