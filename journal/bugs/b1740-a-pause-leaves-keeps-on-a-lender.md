# B1740: a node's pause left kept blocks on a lent disk

**Found by** an independent test of the fix of K4 (model-run).

**How it showed.** One of three nodes was paused for 3 s. A keep was confirmed after 0.9 s with 10 of its 30 blocks only on the lent disk, and they left with the worker.

**Cause.** One failed move confirmed the keep, and no other node was tried.

**Fix.** A move is tried up to eight times, and a keep waits three seconds for progress.

**Test.** `blocks_whose_node_stops_or_refuses_them_move_to_another_before_their_keep_is_confirmed`.

**Cost.** A keep whose moves hang takes three seconds.
