# B502: a global that was named like a harmless variable was left out of the keys (all adapters)

**Found by** an independent test of the keys (model-run).

**How it showed.** An installed package's patch read a global called `STEERING_URL` or `LOCAL_RANK`. Two values of it gave one key. No whole server was run that way.

**Cause.** Patterns for variables, such as `*_URL`, were also tried on fields and globals, as in 6b3d1a5. The fix for `HF_HUB_OFFLINE` then left out globals with any harmless variable's name.

**Fix.** Only a pattern of the form `Class.field` covers a field. Of the globals, only those named after the Hub's harmless variables are left out.

**Test.** `test_an_installed_patchs_global_counts_though_it_is_named_like_a_harmless_variable` in `test_vllm_config.py`.

Also, `"harmless": ["$*"]` left out every setting, and not just every variable. It is now refused, as `"*"` is.
