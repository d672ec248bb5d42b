# B1207: a weight update in a pause failed half done (SGLang)

**Found by** an independent test of SGLang's backend (model-run).

**How it showed.** After a pause that retracts, the update swapped the weights and returned 400. Every flush failed, and the request went on from the old weights' state.

**Cause.** A retracted request is queued again, which starts a lookup. A paused scheduler never collects it, and flushes only when none is under way.

**Fix.** No lookup starts in a pause. Before anything that needs an idle scheduler, the queued requests' lookups and staged loads are abandoned. If a flush fails all the same, the queued requests get new extra keys too. New weights also empty the cache of image embeddings.

**Test.** `test_an_update_in_a_pause_flushes_whatever_the_requests_have_looked_up`.

**Cost.** A request that is queued during a pause does not load from the cluster.
