# B306: a forced reset of vLLM's prefix cache failed while steps were under way

**Found by** an independent test of the connectors (model-run).

**How it showed.** With two pipeline stages and prompts being prefilled, 23 of 25 forced resets gave HTTP 500, and none without the connector. By reading, asynchronous scheduling, the default on a GPU, does the same.

**Cause.** With a connector, vLLM frees a preempted request's blocks only once its steps have ended, so that no load is given them too early. A reset needs every block to be free.

**Fix.** Both connectors free those blocks for the length of the reset, and then take them back, so that they are still kept from loads.

**Test.** `test_a_forced_reset_while_pipeline_stages_have_steps_under_way` in `test_vllm_models.py`. The tester's script then had 0 failures in 25.
