# B830: `status` can show a replaced primary's view

Open. The [audit](../audit-of-0.4.0.md#what-it-flagged) saw it once in 2,067 faults and commands.

No majority confirms `status`, as one does each lookup. A primary that was frozen through a failover answers the requests that waited for it, before it finds that it has lost its
followers. If no other master answers, the command takes that view as the primary's.

The fix is to confirm `status` as lookups are, and to answer as a master without a primary if that fails. It was not tried, since `status` must keep working in every
outage, and that needs its own tests. `tests/known_bugs/cluster/stale_status.py` shows the bug.

`drain` ends on a status, so by reading it could have called a disk empty from an old view. It now believes only a view in which the disk is draining. That case was not reproduced.
