# B1989: a worker that reaches only a standby keeps purged bytes

**Open. Found by** an independent test of the clients (model-run).

**How it shows.** The primary is at `--max-connections`, and a standby has room. A worker goes on loading through the standby. After a purge its gets miss, but the tenant's bytes stay in its local cache's folder.

**Cause.** Only the primary tells a client of purges.

**Fix.** None was built. A standby would have to tell of them too, and a client would have to believe only the later of two answers.

**Test.** `tests/known_bugs/crowds/purge_misses_a_client_at_a_standby.py` is expected to fail.
