# B2322: a bug in the timing of a step, or at the start of a transfer, killed vLLM

**Found by** [a trial of the contract](../trying-the-contract.md) (model-run).

**Cause.** The clocks and the marks read vLLM's own structures in each step with no guard. And a transfer's thread guarded the move, but not the making of its keys, whose error came back in a later step.

**Fix.** The first now ends the caching, and the second is a transfer of nothing.

**Test.** `test_vllm_uncached.py::test_a_bug_in_a_running_server`.
