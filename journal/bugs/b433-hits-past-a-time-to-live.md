# B433: a standby gave hits past a time to live

**Found by** an audit of 6b3d1a5 (model-run). It saw three hits 2.3 s after a put with a time to live of 1 s, amid frozen masters, and could not repeat them.

**Cause, by reading.** Two things add up.

- The log counts whole seconds and nothing may expire early, so an object lives up to a second longer than was asked. That accounts for 2 s, and is intended.
- A standby set its clock to each logged second at the moment when it applied it. After a pause it therefore set the clock back by the length of the pause.
  A live primary soon logs a later second. Without one, the standby gave hits on objects that were overdue by up to that length.

That this is what the audit saw is likely and not proved.

**Fix.** A standby, or a primary that has yet to count the outage, gives no hit on an object that has expired by both its monotonic clock and its wall clock (less the logged lead).
It answers as it does for any overdue object that the log has yet to expire, so no miss rests on those clocks. Either clock alone was rejected: one that had jumped would hide every object with a time to live.

**The first fix went too far.** In the simulator (`--emptied`, seed 11294) both of a standby's clocks jumped ahead, and it withheld hits for 20 s beside a healthy primary.
Now its own clocks count only until two logged seconds arrive a second apart, which shows that it is not behind.

**Test.** `a_standby_that_applies_the_time_late_goes_by_its_own_clocks_where_both_agree` failed without the fix.
