# K10: a once-purged tenant's first call in a new folder may keep nothing locally

**Found by** an audit (model-run), by reading. It also saw "the local cache failed" once during a purge. [B1312](b1312-purge-broke-a-local-cache.md) would log that, and no other cause was found.

**How it shows.** The call is answered rightly, and its objects are fetched again by the next.

**Cause.** A new folder has no note of the tenant's last purge. A client that hears of that purge after its lookup began can't tell which came first, so it keeps nothing of that call.

**Fix.** A purge ends exactly the copies whose generation is below its own. The folder records no generations, but each transfer knows its copy's.
So the writer holds such blocks in doubt, and claims them afresh if their next chunk is of a later copy. The doubt now lasts until the folder has been erased, since a claim that is made meanwhile lies in the old files.

Holding the first call until the primary has spoken was not built. It would stop lookups that a standby can answer.

**Test.** `a_once_purged_tenants_first_call_in_a_new_folder_is_kept`, which failed first.

**What is left.** The folder is still emptied when its client first hears of the purge, as the manual says. So chunks that were written before the primary spoke are fetched once more. So are blocks in doubt that came from a peer, which names no generation.
