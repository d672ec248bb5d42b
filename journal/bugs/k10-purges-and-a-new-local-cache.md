# K10: a once-purged tenant's first call in a new folder may keep nothing locally

**Found by** an audit (model-run), by reading. It also saw "the local cache failed" once during a purge. [B1312](b1312-purge-broke-a-local-cache.md) would log that, and no other cause was found.

**How it shows.** The call is answered rightly, and its objects are fetched again by the next.

**Cause.** A new folder has no note of the tenant's last purge. A client that hears of that purge after its lookup began can't tell which came first, so it keeps nothing of that call.

**Fix.** **Open.** Keeping the objects would leave purged bytes whenever the purge did come second. Holding the first call until the primary has spoken would stop lookups that a standby can answer.
Comparing each object's generation with the purge's would be exact, but the folder records no generations.

**Test.** None.

**Cost.** Nothing has changed.
