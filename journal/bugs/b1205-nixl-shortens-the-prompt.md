# B1205: a hit covered a whole prompt that NIXL had shortened (vLLM)

**Found by** an independent test of vLLM's connector (model-run).

**How it showed.** With kvkeep listed before NIXL, a Mamba hybrid's prefill server loaded 512 of 513 tokens, and the decode server gave wrong ones.

**Cause.** The longest hit was fixed as the request arrived. NIXL then cut the last token off, so vLLM stepped back and ran a token again on a state that already held it.

**Fix.** The load is bounded by the request's length when it is chosen. NIXL, Mooncake and MoRIIO all cut on arrival, and the review of inputs lists each field that a connector writes.

**Test.** `test_a_hit_leaves_a_token_of_a_prompt_that_another_connector_has_cut`.

**Cost.** Such a prompt resumes from an earlier state, or from none.
