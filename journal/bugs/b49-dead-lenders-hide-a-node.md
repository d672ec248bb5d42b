# B49: dead lenders kept a healthy node reported as unreachable

**Found by** an independent test of the core (model-run).

**How it showed.** A client had tried 300 lenders that had died, and then a node that was restarting. Five seconds after that node was open again, 600 puts
evicted 545 of 900 objects while it stayed empty.

**Cause.** A client tries eight unreachable addresses a second, in turn, and kept each for five minutes. The node waited 37 s for its turn, and was
reported afresh each second until then.

**Fix.** The primary answers a report with the disks that are silent, forgotten or at another address, and the client drops those. Only disks that the primary
hears then share the turns. Naming the mount in the report would have mended a restart, but not a healed partition.

**Tests.** `dead_disks_that_the_primary_knows_of_keep_no_live_node_waiting_for_its_ping`, and `a_client_is_told_which_of_the_disks_that_it_cannot_reach_are_away`.

**Cost.** One reply to such a report. Hundreds of lenders that are alive, but that one client can't reach, still lengthen that client's turns.
