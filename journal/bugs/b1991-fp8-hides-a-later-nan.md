# B1991: 8-bit layers hid a NaN that came later in the same prompt (vLLM)

**Found by** an independent test of the fix of B1693 (model-run).

**How it showed.** With the flags of [B1987](b1987-fp8-hides-a-nan.md), a NaN lay just after two shared chunks. It spread back within one step, and a second server gave other tokens from those chunks.

**Cause, fix and test.** They are those of B1987. With that fix the tester's script loads only the sound first chunk, and its control loads both.
