# B376: large puts time out at a full quota

**Found by** an independent test of the quotas (model-run). It is open.

**How it shows.** 32 workers saved chains of four blocks of 1.2 MB at a quota of 32 MB, with no fault. In two runs, 77 of 596 and 74 of 740 blocks were `UNAVAILABLE` after the default 5 s. With blocks of 0.9 MB all 1,232 were saved.
With 16 workers and mixed sizes, the test saw 55 to 58 blocks a second, where 0.3.0 saved about 500. The machine was heavily loaded, so the rates are rough.

**Cause,** by reading. Puts of over a 32nd of a quota evict one at a time, in order. The next learns of its turn only when its client asks again after a backoff, so the quota idles between them (`primary/eviction/limits.rs`).

**Not tried.** Holding the reserves that are in line at the primary, and answering each at its turn.

**Script.** `tests/known_bugs/cluster/large_puts_time_out_at_a_quota.py`.
