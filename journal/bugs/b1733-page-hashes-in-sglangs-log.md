# B1733: SGLang's log held hashes that open encrypted pages

**Found by** an independent test of the SGLang adapter (model-run), as a lead.

**How it showed.** Each failed load logged the page's whole hash. With the model, that gives its key without the salt.

**Cause.** The message is SGLang's own, for which the hash is no secret.

**Fix.** The backend adds a filter to that logger, which keeps 12 of the 64 digits.

**Test.** `test_a_failed_load_logs_no_whole_hash`.

**Cost.** None.
