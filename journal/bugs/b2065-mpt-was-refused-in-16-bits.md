# B2065: a stock MPT in 16 bits was refused as not causal (transformers)

**Found by** an independent test of the fix of B19 (model-run). It was never released.

**How it showed.** An MPT of 8 layers never hit on the CPU. Our own trial of the architectures had used 3 narrow layers.

**Cause.** MPT shifts its ALiBi bias by the call's length. Softmax cancels that but for a rounding in 32 bits, which flips a few 16-bit values, and later layers spread those.

**Fix.** The closer trial of two lengths runs only for a model that has a layer from outside torch, transformers and PEFT.

**Test.** `test_a_bias_whose_shift_by_the_length_cancels_is_cached`.

**Cost.** A patched function in a stock model is tried only as before. A model that has both a layer of its own and such a bias, as MPT's remote code does, may still be refused in 16 bits on a CPU.
