# B2321: a connector that failed turned off its sibling's workers, and vLLM hung

**Found by** [a trial of the contract](../trying-the-contract.md) (model-run), before its release.

**Cause.** A scheduler's connector that fails at its start turns off its workers' connectors, which it knew by their masters and tenant. Two children of a `MultiConnector` may agree on both.
The sound one's scheduler then waited for ever for an inspection, and no request ran.

**Fix.** A connector is known by its place in the order in which vLLM makes them.

**Test.** `test_vllm_uncached.py::test_a_bug_in_one_of_two_siblings_with_one_tenant`.
