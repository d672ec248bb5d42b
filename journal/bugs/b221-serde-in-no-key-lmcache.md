# B221: LMCache's `serde` was in no key

**Found by** an independent test of the connectors (model-run).

**How it showed.** Two LMCache servers stored fp8, one as e4m3 and one as e5m2. The second read the first's bytes as its own, and vLLM answered wrongly.

**Cause.** LMCache wraps the serde around the plug-in, and tells it nothing.

**Fix.** The plug-in finds the configuration that it is being made from. Its keys cover the serde's type and every option but `max_workers`.

**Test.** `test_each_serde_has_its_own_keys` in `test_lmcache.py`.

**Cost.** A default that one server spells out, or another path to a key file, keeps two servers apart.
