# B2260, B2261: a layer could round away a NaN that had spread (transformers, SGLang)

**Found by** reading the other adapters for the kind of [B2029](b2029-int8-hides-a-later-nan.md) (model-read).

**Cause.** Both looked for a NaN only in the blocks that they saved. One in a later token spreads back within its pass, and a quantised layer can round it to a number there.

**Fix.** transformers saves nothing of a pass that leaves a NaN or an infinity at any position. SGLang's backend sees only whole pages, so it caches a quantised model or KV cache only with `experimental`.

**Tests.** `test_a_later_tokens_nan_that_a_layer_has_rounded_away_is_not_saved`, and `test_lossy_states_are_never_cached_and_quantised_ones_only_as_an_experiment`. No SGLang server was seen to give a wrong token by it.

**Cost.** See [the contract](../engines-contract.md#hidden-nans).
