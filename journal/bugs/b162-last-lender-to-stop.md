# B162: the last lender to stop is the only witness

Open. **Found by** an independent test of the second fixes of the witnesses (model-run).

**How it shows.** With no node, five lenders stop over a lease apart, and all but the last return. Removes are `UNAVAILABLE`. After a restart of the
masters the four's objects are hidden, and a plain `forget` drops them.

**Cause.** Lenders' seats may shrink to one.

**What was weighed.** No fix was built. A slow shutdown can't be told from a fleet that shrinks to one worker for good, and by [B84](b84-two-witnesses.md)'s
argument, if that worker may witness alone then it must be heard. So each floor only moves the loss.

| Least seats | Its fault |
|---|---|
| One | This bug |
| Two | After a fleet has shrunk to one worker, any restart of the masters hides everything |
| Three | The same, and that worker's removes stop at once |

**Script.** `lenders_stopped_slowly.py`
