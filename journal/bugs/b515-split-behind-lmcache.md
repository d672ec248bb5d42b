# B515: `status` shows no split among servers behind LMCache

**Found by** writing the first test of `status` under LMCache.

**How it shows.** Two vLLM servers with different data types, each with its own LMCache server, share no block. `status` lists one key space with two workers.

**Cause.** The client is in LMCache's server, and names only the plug-in's key space, which follows `model_id` and LMCache's settings. The engine's key space is in each key's salt.

**Fix.** A client can name up to 16 key spaces, each with its own counts. The engine's key space now ends each salt, so the plug-in counts each lookup under it.
An LMCache server does not hear that an engine has gone, so it lists one for ten minutes after its last lookup. Engines that share a server and a key space count as one worker.

Naming only the last lookup's key space was not built. It would hide a split between two engines behind one server.

**Test.** `test_status_gives_the_true_hit_rate_and_shows_a_split` in `test_lmcache_hit_rate.py`.
