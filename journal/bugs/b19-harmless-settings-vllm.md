# vLLM shared state across a setting that was listed as harmless

**Found by** an independent test of the connectors for vLLM and LMCache (model-run).

**How it showed.** A Gemma 4 server with `--enable-prompt-embeds` made one without it answer wrongly.

**Cause.** With that flag vLLM gives the model embeddings for every prompt, and Gemma 4 then leaves out its per-layer
embeddings. The flag was on the harmless list. So were the limits on media, which choose between the same two paths.

**Fix.** The flag is in the keys, and so is whether any media are allowed. Two mistakes of the kind that SGLang showed are
closed here by reading. A model whose position encoding or attention may depend on the prompt's length runs without the cache.
An image that attends both ways is not saved if vLLM splits it between two steps, and nor is what follows it.

**Tests.** In `test_vllm_config.py`: `test_each_fact_of_the_model_makes_another_key`,
`test_only_position_encodings_that_ignore_later_tokens_are_cached` and
`test_an_image_that_attends_both_ways_is_saved_only_if_it_is_computed_whole`. The last two use no server.

**Cost.** Servers that differ in that flag, or in whether they take media, no longer share.

**Guessed wrongly.** That `--model-impl transformers` is a rare choice. vLLM 0.36 runs Llama and Phi-3 that way by default, and
fixes LongRoPE's factors at the start, so that stays cached there.
