# B274: a torn backup cost the original its moved objects

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it showed.** A backup had its index from before some moves and its bodies from after. It was restored and read, and the intact original then missed 136 objects.

**Cause.** B175's fix reinstates copies unread. The first read found each corrupt, and dropped its key's last record.

**Fix.** On a disk that lacks other copies, a corrupt one is marked as lacking too, and keeps its record. The same mistake elsewhere: a reinstated copy could make a good one on another disk surplus.
Now it is reinstated only if its object is short of copies.

**Tests.** `a_torn_backup_costs_the_original_nothing`, and B291's.

**Cost.** On such a disk a corrupt copy keeps its room until it is replaced or evicted. It left B348.
