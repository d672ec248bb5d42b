# B2066: a quantised hybrid saved nothing on top of a load (vLLM)

**Found by** an independent test of the fix of B1988 (model-run). It was never released.

**How it showed.** A talk's later turns never hit, with no NaN anywhere.

**Cause.** Blocks were read as vLLM gave them out. It does not clear one that is to be loaded, and an old 32-bit recurrent state looks like NaNs in bfloat16.

**Fix.** Only the blocks that a step has written are read, after that step, and in their own group's type.

**Test.** `test_a_quantised_hybrid_saves_on_top_of_blocks_that_it_loaded`.

**Cost.** None.
