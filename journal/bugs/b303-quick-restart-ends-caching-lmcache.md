# B303: an LMCache server that restarted quickly never cached again

**Found by** reading LMCache, while [B293](b293-killed-server-holds-up-a-window-lmcache.md) was being fixed.

**How it showed.** A test made the server forget its worker, as a restart does. Nothing was stored or loaded from then on. In the `engine_driven` mode such a server never answers a store.

**Cause.** A worker registers again only after a heartbeat has failed. A ping waits 10 s, and the new server answers it, so a restart within 10 to 20 s fails none.

**Fix.** A store that is refused, or any copy that goes unanswered, counts as a failed heartbeat.

**Test.** `test_a_server_that_has_forgotten_the_worker_hears_of_it_again` in `test_lmcache_stalls.py`.

**Cost.** A store that fails for another reason pauses caching until the next heartbeat.
