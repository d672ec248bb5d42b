# B2300: a pin on full, idle disks made no reserve

**Found by** an independent test on real processes (model-run), before the reserve was released.

**How it shows.** Four full nodes held objects of two copies, and 120 of those were then pinned. One node was killed, and only 39 of its 60 or so pinned copies were made again.
When a second node stopped, 6 pinned objects were `UNAVAILABLE`. With `keep` in place of `pin`, all 120 hit.

**Cause.** Only a keep, or the loss of a disk for good, started a refill of the [reserve](../reserve.md). A pin left that to later puts, and the pin of a stored object writes nothing.

**Fix.** A new pin of an object with several copies starts a refill at the next census, which its tenant pays for as it would for a put. The save does not wait, since a pin is no guarantee.
A renewal starts none, because reads renew pins and must not evict. Refilling at once would look at every disk for each pinned put.

**Test.** `pins_make_their_own_reserve_on_full_and_idle_disks`. Without the fix, 38 of its 40 objects regain their copies.
