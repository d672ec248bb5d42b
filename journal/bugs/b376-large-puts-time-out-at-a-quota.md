# B376: large puts time out at a full quota

**Found by** an independent test of the quotas (model-run).

**How it shows.** 32 workers saved chains of four blocks of 1.2 MB at a quota of 32 MB, with no fault. In two runs, 77 of 596 and 74 of 740 blocks were `UNAVAILABLE` after the default 5 s. With blocks of 0.9 MB all 1,232 were saved.
With 16 workers and mixed sizes, the test saw 55 to 58 blocks a second, where 0.3.0 saved about 500. The machine was heavily loaded, so the rates are rough.

**Cause,** by reading. Puts of over a 32nd of a quota evict one at a time, in order. The next learns of its turn only when its client asks again after a backoff, so the quota idles between them (`primary/eviction/limits.rs`).

**Fix.** The reserves wait at the primary, and each is answered at its turn ([room](../room.md)). That alone left 61 of 608 blocks `UNAVAILABLE`. The client held each written
block back for 20 ms, to commit it along with the rest of its call, and the rest was waiting for that block's room. It now gathers no commits for blocks that have been told to wait.

**Tests.** `large_puts_at_a_quota_are_answered_at_their_turns`, `large_puts_at_a_quota_are_served_in_order`.
