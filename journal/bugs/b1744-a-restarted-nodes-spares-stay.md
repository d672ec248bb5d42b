# B1744: the spares of a node that had restarted did not go when unread

**Found by** an independent test of the logged spares (model-run).

**How it showed.** All 22 spares were still there after 30 s with no read.

**Cause.** A node remembers only in memory which copies to report as unread. It also reports each only once, so a spare stayed if its original was away just then.

**Fix.** The primary drops the spares of a disk with a new mount, and those that were reported in vain, as soon as they and enough other copies can be read.

**Test.** `a_spare_that_its_node_will_not_report_again_goes_once_the_original_can_be_read`.

**Cost.** A spare that is still hot is made again after its node's restart. Only the primary knows which spares are due, so if it fails over just then, they stay until puts need their room.
