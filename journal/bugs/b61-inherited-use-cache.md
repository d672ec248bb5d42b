# B61: an inherited `use_cache=False` gave wrong tokens (transformers)

- **Found by** an independent test of the clients and connectors (model-run).
- **How it showed.** A checkpoint said `use_cache: false`, and a call passed a `GenerationConfig` that did not name it. The answer was wrong, hit or miss.
- **Cause.** The guard read the call's configuration or the model's. transformers fills the first's gaps from the second, so `generate` fed the
  whole text at each step on top of the cache.
- **Fix.** Each setting is resolved as transformers does: the argument, then the call's configuration, then the model's. That covers the outputs for each token and the pad token too.
- **Test.** `test_a_calls_configuration_inherits_the_models` (test_transformers_origin.py).
- **Cost.** None.
