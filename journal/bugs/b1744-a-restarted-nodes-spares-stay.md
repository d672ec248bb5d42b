# B1744: the spares of a node that has restarted do not go when unread

Open. **Found by** an independent test of the logged spares (model-run).

**How it showed.** All 22 spares were still there after 30 s with no read.

**Cause.** By reading, a node remembers only in memory which copies to report as unread. They still go first when puts need their room.

**Fix.** None has been tried. The primary could drop a disk's spares when it is mounted again.

**Test.** `tests/known_bugs/room/restarted_nodes_keep_their_spares.py`.
