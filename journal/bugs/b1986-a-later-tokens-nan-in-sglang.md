# B1986: a later token's NaN was saved under a shared prefix (SGLang)

**Found by** an independent test of the connectors (model-run).

**How it showed.** As [B1985](b1985-a-later-tokens-nan-in-a-prefix.md) did, on a second server, and on the first after a flush.

**Cause.** The same.

**Fix.** A save ends before the first page that holds a NaN, in attention's pages or Mamba's states. The first try left out 8-bit caches, and the tester's script then showed the bug with `--kv-cache-dtype fp8_e4m3`. So those are read too.

**Tests.** `test_no_page_is_saved_from_the_first_that_holds_a_nan`, `test_a_nan_is_seen_in_a_kv_cache_of_8_bits` in test_sglang.py, and the end of `test_beside_mla_each_rank_keeps_its_own_mamba_states_and_draft_heads`.

**Cost.** The saving thread reads each page once more, at 3 to 5 GB/s in 16 bits on one loaded core. Converting 8-bit values first ran at 0.16 GB/s, so their bytes are compared instead.

**What is left.** Pools that may pack values with their scales are not read: FP4, MXFP8, sparse attention's FP8 and indexers, DeepSeek V4's, and 8-bit ones whose keys and values differ in size. Nor are unified pools. No script shows a wrong answer there.
