# K57: objects with two copies were unavailable with one host down

Open. **Found by** two [audits](../audit.md) of clients' records (model-run), which did not trace it.

**Cause.** Those records were not gone over again. But the same now repeats at will: on full disks, a large put evicts single copies, which are made again only in free room.
That is the price of the fix of [B150](b150-put-with-copies-evicts-thrice.md), which has the figures and the options.

**Test.** `tests/known_bugs/room/large_put_leaves_objects_a_copy_short.py`.
