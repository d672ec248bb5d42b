# B223, B225, B226: equal servers shared nothing

**Found by** an independent test of the connectors (model-run).

| Bug | The servers differed in | Cause | Fix | Test |
|---|---|---|---|---|
| B223 | SGLang's served name, by default the path | SGLang starts the name of a page's format with it. The tests gave all servers one name | It is taken off | `test_a_second_server_hits` in `test_sglang_server.py`, whose servers now have two names |
| B225 | The model's path, under LMCache | It is LMCache's name for the model, and a draft's path was in the layout's digest | The plug-in leaves the name out of keys that kvkeep's connector made, whose salt knows the weights | `test_the_models_path_is_in_no_key_that_our_connector_made` in `test_lmcache.py` |
| B226 | vLLM 0.36's executor | Its transformers backend writes two fields into the model's configuration, which a scheduler sees only in the worker's process | Only the workers report those | `test_what_a_worker_in_the_schedulers_process_writes_changes_no_key` in `test_vllm_config.py` |

In transformers, `save_pretrained` changed the keys too, as it writes the class's name and the weights' type, as text, into the configuration. The first is now left out, and the
second is spelt one way. The test is `test_save_pretrained_changes_no_key`. After a cast, it does change the configuration's type, and so the keys.

**Cost.** None.
