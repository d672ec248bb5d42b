# B2090: a sound prefix stayed marked after a stale NaN (vLLM)

**Found by** an independent test of the fix of B2067 (model-run). It was never released.

**How it showed.** With `--kv-cache-dtype bfloat16`, a stale NaN lay in a part of a block that the kernel did not read. Every answer was right, but nothing that began with that system prompt was saved again.

**Cause.** Such a server can't hide a NaN, but was checked as if it could. A marked block stays so while vLLM's own cache holds it.

**Fix.** Caches of 16 bits are not checked unless the model is quantised. The warning says that a reset ends it.

**Test.** Only the tester's script has tried it.

**What is left.** A quantised server on the CPU still loses those saves after a NaN, which `sound_prefix_stays_marked.py` shows. We don't know which values a kernel reads, so that is the price of B1988's fix.
