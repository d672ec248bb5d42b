# K35: `a_crowd_fetches_each_object_once` failed by chance

**Found by** CI, and traced by a review of the code (model-run).

**How it showed.** It counted 112 fetches of 100 objects, and allowed 109.

**Cause.** The test was wrong. A sharer that is stalled for 50 ms is rightly relieved, and its object is fetched again.

**Fix.** The test gives its sharers endless patience, and requires exactly 100 fetches.

**Test.** `a_slow_sharer_that_is_running_keeps_its_claim` covers the patience itself.

**Cost, and what is left.** It costs nothing.
