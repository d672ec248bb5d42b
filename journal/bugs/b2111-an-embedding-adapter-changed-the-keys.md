# B2111: an adapter for the embeddings changed every key (vLLM)

**Found by** an independent test of the engines' answers (model-run).

**How it showed.** Under vLLM 0.32, loading a LoRA adapter that covers `embed_tokens` counted as a change of the weights. The base model then missed all that it had saved. No answer was wrong.

**Cause.** That layer keeps a second view of its adapters' slots, `lora_a_stacked_2d`. We took it for one of the model's own tables.

**Fix.** It counts as a slot, so the adapters' checksums cover it.

**Test.** `test_an_adapter_for_the_embeddings_leaves_the_base_models_keys_alone`, which failed before the fix.

**Cost.** None.
