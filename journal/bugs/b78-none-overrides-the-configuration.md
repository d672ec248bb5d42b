# B78: `generate(eos_token_id=None)` raised on a hit

- **Found by** an independent test of the fixes to the clients and adapters (model-run).
- **How it showed.** With a pad token that also ends a text, that token in the prompt, and no mask, a hit raised `PrefixMismatch`.
- **Cause.** The guard foretold the mask that `generate` would infer, and took an argument of `None` for no argument. In transformers it overrides the model's configuration.
- **Fix.** The guard foretells no mask: the first forward pass sees the real one, and drops the prefix (B76). `use_cache`, the one setting that it still reads, may be `None` too.
- **Test.** `test_none_overrides_the_models_configuration` (test_transformers_generate.py).
- **Cost.** None of its own.
