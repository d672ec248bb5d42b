# B2320: a bug of kvkeep's within LMCache's constructor stopped vLLM

**Found by** [a trial of the contract](../trying-the-contract.md) (model-run), before its release.

**Cause.** An error in LMCache's constructor stops the start, as it would without kvkeep. But that constructor calls kvkeep's code to name the model, so an error there passed for LMCache's.

**Fix.** A worker that can't make the name broadcasts none, and all workers then run without the cache.

**Test.** `test_lmcache_uncached.py::test_a_bug_in_the_connectors_set_up[marked_name]`.
