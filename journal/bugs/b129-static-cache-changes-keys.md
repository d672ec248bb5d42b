# A call with a static cache changed transformers' keys

**Found by** an independent test of the connectors (model-run).

**How it showed.** After each longer call with `cache_implementation="static"` the model missed all that it had saved, and a hit under way raised `PrefixMismatch`.

**Cause.** `generate` notes that cache's length on the model, and every attribute is in the keys unless it is listed.

**Fix.** That attribute is listed, and so are the two in which `generate` keeps its compiled call.

**Test.** `test_a_call_with_a_static_cache_changes_no_key` in `test_transformers_generate.py`.

**Cost.** None.
