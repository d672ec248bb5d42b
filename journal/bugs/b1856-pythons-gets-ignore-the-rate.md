# B1856: the lookups of Python's gets ignored the recompute rate

**Found by** reading (model-run).

**How it showed.** With the masters frozen, `AsyncClient.get` waited out its timeout. `Client.get` went by the client's rate, even if the call gave another or zero.

**Cause.** The first learned the object's size with `exists`, which is no load. The second passed its own rate only to the read.

**Fix.** Both lookups get the call's rate. The first is still no use of the key, since the read that follows is one.

**Test.** `test_a_gets_lookup_goes_by_its_rate`, which failed first for both.

**Cost.** None is known.
