# B1208: a hit returned another user's routed experts, or ended vLLM

**Found by** an independent test of the engine adapters (model-run).

**How it showed.** In SGLang, 384 of a reply's 403 rows were those of another user's prompt. vLLM 0.32 died at its first hit.

**Cause.** Both engines note a token's experts as they compute it. SGLang files them under the token's slot, so a loaded slot has its last user's. vLLM 0.32 has no record for a loaded block. From 0.33 on it limits such hits itself.

**Fix.** In SGLang a request for routed experts or indexer top-k gets a key of its own, and is not put in the tree, since a retracted one could get its pages back from the host in other slots. So does a streaming session, whose later turn may ask. vLLM 0.32 loads nothing under that flag.
Loading up to the request's own start was considered. But the next request finds those blocks in the engine's own cache, and may ask for all rows.

**Test.** `test_routed_experts_are_never_those_of_a_slots_last_user` and `test_routed_experts_are_those_of_the_prompt_whatever_is_stored`.

**Cost.** In SGLang such requests reuse no state, even on the device. Other requests to that server still hit.
