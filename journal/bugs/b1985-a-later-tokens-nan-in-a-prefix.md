# B1985: a later token's NaN was saved under a shared prefix (transformers)

**Found by** an independent test of the connectors (model-run).

**How it showed.** A prompt had a shared prefix, and then one token that overflowed float16. Every worker that loaded the prefix answered with token 0.

**Cause.** A mask gives later tokens a weight of zero, which does not cancel a NaN. So it reached the prefix's state in later layers. Only vLLM's connectors looked for NaNs.

**Fix.** A save ends before the first block that holds a NaN. An infinity is saved: it is the token's own value, since zero times a later one is a NaN.

**Test.** `test_a_prefix_that_a_later_tokens_nan_has_reached_is_not_saved`.

**Cost.** Each save reads its state once more. No GPU has run it. This release already changes all of transformers' keys.
