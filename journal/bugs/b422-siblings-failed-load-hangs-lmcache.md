# B422: after another connector's failed load, the LMCache connector left a request waiting for good

**Found by** an independent test of the fix of [B416](b416-lmcache-connector-in-a-multiconnector.md) (model-run), which had made it reachable over HTTP.

**How it showed.** Both of kvkeep's connectors ran in one server, and a node stalled for a little longer than `timeout`. The request never ended, and its blocks made every later reset fail.

**Cause.** LMCache had missed, and took the request as admitted. When the other load failed and vLLM asked again, it found a hit and offered it. It starts a load only at a first admission.

**Fix.** It offers nothing for a request that it has seen admitted with no hit.

**Test.** `test_a_request_whose_load_by_another_connector_has_failed_is_computed` in `test_lmcache_engine.py`.

**Cost.** None.
