# B434: tenants that had come and gone kept their places for ever

**Found by** a model's trial as an operator. After 65,535 short-lived tenants, every new one was refused for good, and `/metrics` was 53 MB.

**Fix.** Once over 1,024 tenants hold nothing, one log command forgets them all, and new tenants take their numbers (`core/catalog/former_tenants.rs`).
A few stay until then, so that an operator still sees the counts of a tenant whose objects have just gone.

**The purge is kept.** A worker that was off during a purge learns of it when it connects, and empties its local cache. So a forgotten tenant leaves its last purge behind, in 24 bytes.
Telling every unknown tenant one common bound would need no list. It was rejected because a local cache is emptied whole, so each new tenant would empty a folder that others share.

**Test.** `tenants_that_came_and_went_leave_their_places_and_only_their_purges_are_remembered`.
