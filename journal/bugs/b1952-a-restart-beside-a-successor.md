# B1952: one restart beside a stray successor stopped a serving cluster for good

**Found by** an independent test of a fix for [B1012](b1012-back-to-the-cluster-that-was-given-up.md) (model-run). It was never released.

**How it showed.** `recover --nodes-lost` made a new cluster on one cut-off master, while the others served. One of those then restarted, all stood down, and `recover` emptied the cache.

**Cause.** A master that had just started stood down if its successor greeted it before any primary did, and the others obeyed it.

**Fix.** That fix is undone, with its test. No new test covers the restart.
