# B1565: new tokens that came as embeddings still lost their prefix (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** With `use_cache=False` and the whole prompt's mask, they were answered as if they were the prompt.

**Cause.** B1211's fix counted only `input_ids`.

**Fix.** It counts embeddings too.

**Test.** `test_only_the_new_tokens_are_refused_as_embeddings`.

**Cost.** None is known.
