# B1776: the user's connector went unseen unless it stood right beside kvkeep's (vLLM)

**Found by** an independent test of the fix of B1730 (model-run).

**How it showed.** With kvkeep's within an inner `MultiConnector`, or as a subclass of kvkeep's, a connector that changed the KV cache still shared with plain servers.

**Cause.** Only the nearest `MultiConnector` was read.

**Fix.** The engine's whole tree of connectors is read.

**Test.** `test_a_connector_of_ones_own_needs_a_name`, which now nests them.

**Cost.** A subclass of kvkeep's connector needs a `model_id` too.
