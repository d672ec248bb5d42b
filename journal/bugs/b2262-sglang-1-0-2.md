# B2262: SGLang 1.0.2 died at its start, and its lossy states were in no key

**Found by** a study of 0.5.0 under real engines (model-run).

**Cause.** The adapter trusted every 1.0.x. That release renamed `draft_worker`, and the adapter took its own error for a reason to refuse the start.
It also added `hicache_mamba_dtype`, which the pattern `hicache_*` left out of the keys. kvkeep 0.5.0 could not start under that release, so it saved no such state.

**Fix.** [Exact releases, and no cache after an error](../engines-contract.md#releases).

**Tests.** SGLang's suites now run under 1.0.2. `test_sglang_uncached.py` has the errors and the lossy states.
