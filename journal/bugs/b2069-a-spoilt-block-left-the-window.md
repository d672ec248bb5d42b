# B2069: a spoilt block was forgotten once it left a sliding window (vLLM)

**Found by** an independent test of the fix of B1988 (model-run).

**How it showed.** A static int8 Mistral had a window of 128 tokens, and a NaN in one freed block. A sound server loaded its later chunks, and answered wrongly.

**Cause and fix.** They are those of [B2067](b2067-chunks-after-a-hidden-nan.md). With that fix the tester's script passed twice, and its control hit.

**Test.** The first half of `test_the_mark_of_a_nan_outlasts_a_window_and_a_load`, which failed with the fix taken out.

The same tester showed that a program's own write was forgotten in that way too ([B2068](b2068-a-write-is-forgotten-outside-the-window.md)).
