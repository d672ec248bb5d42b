# B1654 and B1680: each failover let a busy tenant evict an idle one

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A handover cost an idle tenant up to 62 of its 100 objects, at 40% of its share.

**Cause.** A new primary worked out the shares at its first round, 50 ms after it had begun to serve the puts that waited.

**Fix.** It takes its first census as it is made.

**Test.** `a_new_primary_keeps_tenants_apart_from_its_first_put`.

**Cost.** A promotion looks at every tenant and disk once more.
