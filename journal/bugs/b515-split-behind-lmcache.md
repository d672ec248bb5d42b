# B515: `status` shows no split among servers behind LMCache

Open. **Found by** writing the first test of `status` under LMCache.

**How it shows.** Two vLLM servers with different data types, each with its own LMCache server, share no block. `status` lists one key space with two workers.

**Cause.** The client is in LMCache's server, and names only the plug-in's key space, which follows `model_id` and LMCache's settings. The engine's key space is in each key's salt.

**Weighed, and not built.** Each lookup carries the engine's key space, so the plug-in could name that. But a client names one, and an LMCache server may serve several models
or, before its first lookup, none. Either would raise the alert on a healthy fleet. A client would have to name several key spaces, each with its own counts.

**Script.** `tests/known_bugs/engines/split_behind_lmcache.py`.
