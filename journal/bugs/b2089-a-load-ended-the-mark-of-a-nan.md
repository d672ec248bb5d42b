# B2089: a load ended the mark of a hidden NaN (vLLM)

**Found by** an independent test of the fix of B2069 (model-run).

**How it showed.** In a static int8 model with a window, a request hit spoilt blocks in vLLM's own cache and loaded a sound chunk on top. Its later chunks were saved.

**Cause.** The mark passed on only from a request's last block, which was the loaded one.

**Fix.** In a request's first step, it passes on from any of its blocks.

**Test.** The second half of `test_the_mark_of_a_nan_outlasts_a_window_and_a_load`, which failed with the fix taken out.
