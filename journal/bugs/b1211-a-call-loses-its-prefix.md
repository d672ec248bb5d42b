# B1211: a call with only the new tokens silently lost its prefix (transformers)

**Found by** an independent test of the transformers adapter (model-run).

**How it showed.** The new tokens were answered as if they were the whole prompt, under `use_cache: false` or after a refused `generate`.

**Cause.** The guard emptied the cache before it looked at the tokens, and dropped a prefix that it had set aside even if no pass had run.

**Fix.** The first call raises `PrefixMismatch`. Any call that leaves the cache empty, of `generate` or of `forward`, puts the prefix back.

**Test.** `test_only_the_new_tokens_are_refused_if_the_cache_is_off` and `test_a_call_that_adds_nothing_to_the_cache_leaves_its_prefix`.

**Cost.** None is known.
