# B650: a tenant could choose digests that collide in the masters' tables

**Found by** a reviewer, by reading.

**How it shows.** A master can't check that a digest is one. Digests with a certain upper half all have one hash under foldhash, whatever its seed. So pinning
them took quadratic time on every master, and they shared one hint of a put under way. No bytes were wrong.

**Cause.** A secret seed was taken for enough. Other tables had no secret at all, or one that followed from their keys.

**Fix.** These now use `KeyedHash` with a secret: the three tables of pins, the disks' numbers, the hints of puts, a standby's unapplied keys, the sample of misses,
the shadow LRU and a node's RAM cache. Unwitnessed keys from a snapshot are searched in order until their first change brings the secret, so no reader has to remember to supply it.
A snapshot's pins are sorted within each shard. Their format is the same, and any order is read.

**Tests.** `a_tenant_cannot_make_its_pins_collide`, `stored_pins_do_not_depend_on_the_secret` and `digests_that_collide_under_every_seed_of_a_fast_hash_share_no_hint`.

**What is left.** A tenant can still put all of its pins in one shard, which is then copied whole at its first change during a snapshot. That is linear.
The cost of the new hashes was not timed.
