# B2088: an empty subclass of MPT was still refused in 16 bits (transformers)

**Found by** an independent test of the fix of [B2065](b2065-mpt-was-refused-in-16-bits.md) (model-run). It was never released.

**How it showed.** Such a model never hit on the CPU.

**Cause.** Any module of the user's class turned the closer trial on, even the outermost.

**Fix.** Only the decoder's modules count, since the trial runs no others.

**Test.** `test_a_bias_whose_shift_by_the_length_cancels_is_cached`, with `OwnMpt`.

**What is left.** An MPT with a class of the user's within its decoder may be refused, where 0.4.0 cached it. That costs misses, while the trial prevents wrong tokens, so the trial stays.
