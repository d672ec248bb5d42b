# A pin was confirmed for an object that was being evicted

**Found by.** An independent test of the core (model-run).

**How it showed.** On a full, busy cache, 13 of 9,222 cold keys were gone 50 ms after a pinning save had said `EXISTS`.

**Cause.** The policy heard of a pin only once the log applied it, so an eviction could be chosen first and follow it in the log. The answer
did not ask whether a copy was a victim.

**Fix.** The policy hears of the pin with the request. A key with a victim among its copies is told to ask again, and is then saved anew.

**Test.** `a_pin_that_meets_an_eviction_is_kept_or_not_confirmed`.

**Cost.** The primary's policy hears of each such pin twice.
