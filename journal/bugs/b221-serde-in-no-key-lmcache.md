# B221, B260: LMCache's `serde` and transfer mode were in no key

**Found by** an independent test of the connectors (model-run).

**How it showed.** Two LMCache servers stored fp8, one as e4m3 and one as e5m2. The second read the first's bytes as its own, and vLLM answered wrongly.

**Cause.** LMCache wraps the serde around the plug-in, and tells it nothing.

**Fix.** The plug-in finds the configuration that it is being made from. Its keys cover the serde's type and every option but `max_workers`.

**Test.** `test_each_serde_has_its_own_keys` in `test_lmcache.py`.

**The same mistake elsewhere (B260),** found by an independent test of these fixes (model-run). LMCache's transfer modes, and its `--separate-object-groups`, number a hybrid's objects
differently. One server took another's sliding-window object for full attention, and Gemma 3 answered wrongly. The plug-in's keys now cover the server's settings that cut chunks into objects, and the
model's name covers the mode. The test is `test_servers_that_cut_a_hybrids_chunks_differently_share_nothing`.

**Cost.** A default that one server spells out, or another path to a key file, keeps two servers apart.
