# Stand-ins held no pin, and pinned objects were evicted as a node returned

This covers B67 and B70.

**Found by.** An independent test of the fixes of eviction (model-run). It was new with them.

**How it showed.** Puts at a quota undid the repair of pinned objects, and a second loss took 4 and 6 of 40. If the node returned under
such puts, 8 and 19 of 4,000 pinned objects were evicted whole.

**Cause.** A pin covered the oldest copies, so a hidden copy held it and its stand-in did not. The stand-in was evicted alone, or with its whole object if
a pinned copy was just then being dropped as surplus.

**Fix.** A hidden copy's pin passes to its stand-in. A copy of a pinned object is not evicted while the drop of a surplus one is in the log, nor on advice
that is older than its pin.

**Tests.** `puts_at_a_quota_leave_the_repairs_of_pinned_objects`, `pinned_objects_outlast_victims_that_were_chosen_as_a_node_returned`.

**Cost.** A quota may evict the hidden copy, which its stand-in has replaced.

**Later.** The stand-in for a copy on a disk that can't open held no pin, since the log does not call such a disk dormant. Puts at a quota undid 30 repairs of 30.
The primary now moves the pin when it makes or checks a copy (`the_stand_ins_for_a_disk_that_cannot_open_hold_its_pins`). A new primary does so at its first audit.

Evicting the hidden copy frees nothing that the quota counts, so a put may need several tries.
