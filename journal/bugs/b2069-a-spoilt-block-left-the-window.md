# B2069: a spoilt block was forgotten once it left a sliding window (vLLM)

**Found by** an independent test of the fix of B1988 (model-run).

**How it showed.** A static int8 Mistral had a window of 128 tokens, and a NaN in one freed block. A sound server loaded its later chunks, and answered wrongly.

**Cause and fix.** They are those of [B2067](b2067-chunks-after-a-hidden-nan.md). With that fix the tester's script passed twice, and its control hit. No test in the suites has a window and a NaN.

**What is left.** The same test showed that a program's own write is forgotten in that way too (B2068). That is a part of [K9](k9-writes-into-vllms-kv-cache.md), and stays open.
