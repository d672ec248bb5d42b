# B1732: new tokens that came as embeddings with no mask lost their prefix (transformers)

**Found by** an independent test of the adapters' fixes (model-run), by reading.

**How it showed.** After a hit, `generate` answered those embeddings as if they were the whole prompt.

**Cause.** The check for a tail compared only token ids.

**Fix.** As many embeddings as the prompt has tokens after its prefix raise `PrefixMismatch`.

**Test.** `test_only_the_new_tokens_are_refused_as_embeddings`.

**Cost.** None.
