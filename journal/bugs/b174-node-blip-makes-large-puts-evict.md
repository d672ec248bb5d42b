# B174: node blip makes large puts evict

Open, and no fix has been tried. **Found by** an independent test of moves within a disk (model-run).

**How it shows.** If a node pauses or restarts while it joins small holes for a large put, such puts evict from half-empty disks for 10 s.

**Cause,** by reading. `Clearing::end_round` rests for the whole cluster after any round that moved nothing, also one that was cancelled for silence. This is what is left of B16.

**Script.** `tests/known_bugs/moves/node_blip_makes_large_puts_evict.py`
