# B1730: a connector of the user's was no sign of their code (vLLM)

**Found by** an independent test of vLLM's connector (model-run), as a lead.

**How it showed.** By reading, a server with the user's own connector beside kvkeep's shared with plain ones. Each connector is given the KV cache, and may write to it.

**Cause.** The connectors' settings are listed as harmless, and nothing looked at their modules.

**Fix.** Each module that a `MultiConnector` names counts as the user's code unless it is installed. Such a server shares nothing without a `model_id`.

**Test.** `test_a_connector_of_ones_own_needs_a_name`.

**Cost.** Those servers need a name. The plain keys are unchanged, so purge the tenant if such a connector did change state.
