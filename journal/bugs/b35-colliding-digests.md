# B35: one tenant could stall a master or a node with colliding digests

**Found by** the project's own notes, and by an independent test of tenants (model-run), both by reading.

**Cause.** Clients choose the digests and ids in several tables. foldhash multiplies by half of a digest mixed with a public constant, so some digests collide under every seed.
Other tables had no seed.

**Fix.** Those tables use SipHash with a secret (`protocol/keyed_hash.rs`), or are ordered. The samples behind the miss counts and the shadow LRU keep their fast hash: each holds some thousands of keys.

**Test.** `digests_that_collide_under_every_seed_of_a_fast_hash_are_told_apart`. It shows the collisions and their absence, and no stall, since tests do not assert on speed.

**Cost.** A slower hash for each reservation.
