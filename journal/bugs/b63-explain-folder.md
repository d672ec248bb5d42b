# An unwritable folder for `KVKEEP_EXPLAIN_KEYS` killed vLLM

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** The first request after a reset of the prefix cache got HTTP 500, and the engine was dead.

**Cause.** Each inspection of a worker writes its facts to that folder, and nothing guarded the inspection.

**Fix.** A failed write is a warning, and changes no key. If an inspection fails in any other way, the server logs it and caches
nothing until one succeeds.

**Test.** `test_a_folder_for_explanations_that_cannot_be_written_changes_no_key` in `test_vllm_config.py`.

**Cost.** None.
