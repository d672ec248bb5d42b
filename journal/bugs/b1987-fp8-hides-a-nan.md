# B1987: 8-bit layers hid a NaN that had spread (vLLM)

**Found by** an independent test of the fix of B1693 (model-run).

**How it showed.** With `--kv-cache-dtype fp8 --kv-cache-dtype-skip-layers 0`, one request left NaNs in freed blocks of the 16-bit layer. A later prompt's state was spoilt and saved, and a clean server gave other tokens from it.

**Cause.** The CPU's kernel stores a NaN as the type's greatest number: byte 126 in E4M3, and 123 in E5M2.

**Fix.** A NaN makes all of a token's values in every later layer NaNs. So on the CPU, a block is not saved if its last layer has as many values at the limit as one token has. Earlier layers are left out, since they may have outliers of their own.

**Test.** `test_a_nan_that_later_layers_have_clipped_to_8_bits_is_not_saved`.

**Cost.** A model whose last layer really clips that many values is not cached in 8 bits on a CPU.

**What is left.** The later chunks were still saved (B2067). Caches that pack their values with scales are not read, as before. A GPU's kernels are assumed to keep a NaN, and none has been tried.
