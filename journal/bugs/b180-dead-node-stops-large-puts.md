# B180: a dead node stopped large puts for its lease

**Found by** an independent test of the fixes of eviction (model-run).

**How it showed.** Three nodes had their room in small holes. With one killed, two puts of 30 MB were `UNAVAILABLE`.

**Cause.** A put that found no room waited for the room of a disk that was away, before any move was planned.

**Fix.** That wait now only forbids eviction. The disks that are there join their holes meanwhile.

**Test.** `a_dead_node_stops_no_put_that_the_others_can_join_holes_for`.

**Cost.** Objects may be moved for a put that the absent node could soon have taken.
