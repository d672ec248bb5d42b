# B2670: SGLang did not share across tensor parallelism with LoRA, or with three ranks

**Found by** [a test with a pretrained model](../testing-engines-0.6.0.md) (model-run). It cost only misses.

**Causes.** The ranks' weights are cut into pieces that should be the same at any parallelism, and the pieces' digests are merged.

- With `--enable-lora`, a wrapper holds each layer's weight too. Its class was unknown, so that weight counted whole, and the ranks disagreed. The log and the gauge said so, but the manual promised sharing.
- One rank made 16 pieces, and three made 48. That alone would have given two key spaces while the gauge said `sharing`.
- The wrappers of projections keep offsets that follow the number of ranks (read in SGLang's source), which would have done the same.

**Fix.** A wrapper's weight is cut as its layer's, a tensor has up to 48 pieces, and those offsets count among a rank's sizes.

**Test.** `test_a_layers_digests_merge_behind_lora_and_over_three_ranks` covers the first two, and failed before the fix.
