# B110: a disk that clients could reach again still counted as full

**Found by** the simulator, when a change of the witnesses moved its schedule.

**How it showed.** Just after a node's restart, clients reported its disk as unreachable, and withdrew that within a second. Five seconds later a put
made a small disk evict, though the large one was nearly empty.

**Cause.** The doubt about a disk lasts 30 s, and its room was written off for as long.

**Fix.** Its room is written off only while some client's report stands. Test: `an_empty_disk_whose_reports_were_withdrawn_holds_back_eviction_again`.
It was not shown on real processes. It costs a look at each client's report when placement is refreshed, and only while a disk is in doubt.
