# B21: old weights' state outlived an update (SGLang)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** With one slow node, an update on an idle server swapped the weights, could not flush, and failed. The server then answered from its old state.
- **Cause.** SGLang refuses to flush while a save is queued, and each save could wait `timeout` for the node.
- **Fix.** Before a message that needs an idle server, the backend drops the queued saves and lets SGLang take their acknowledgements. If an update's
  flush fails all the same, later requests get another extra key until a flush succeeds, so they can't match the old state.
- **Tests.** `test_a_slow_link_costs_no_answer_and_no_weight_update` and `test_old_state_is_not_used_after_an_update_whose_flush_failed` (test_sglang_server.py).
- **Cost.** Such a message drops the queued saves, and holds the scheduler for the one under way. Pipeline stages take their acknowledgements
  apart, so there the update can still report a failed flush, without wrong answers.
