# B86: the retention emptied a healthy node, with no operator

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** One node of two was away over a restart of the masters and for the whole retention. Every earlier object was dropped.

**Cause.** The retention spared only a witness that removes needed. A roll call needs more.

**Fix.** It also spares every disk that an open call names. Test: `the_retention_spares_a_witness_that_a_roll_call_awaits`.

**Cost.** Hidden objects keep their room until they are evicted or replaced, or an operator acts.
