# B1010: `resume --drop-hidden` dropped nothing

**Found by** an independent test of leads from earlier tests (model-run).

**How it showed.** It exited 0, and removed values were then served.

**Cause.** It waited for the roll call's lease. The call then ended by itself, and the order found nothing to drop.

**Fix.** It acts at once on any call that could end by itself, and is refused if the call has ended.

**Test.** `hidden_objects_are_dropped_at_once_or_the_order_is_refused`.
