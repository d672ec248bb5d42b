# B180: dead node stops large puts

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** If the free room is in small holes, one dead node stops large puts for its lease.

**Cause,** by reading. `Search::is_room_opening` counts the dead disk's free bytes, and `choose` returns `Later` before any move is planned.

**Script.** `tests/known_bugs/eviction/dead_node_stops_large_puts.py`
