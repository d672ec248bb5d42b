# B179: slow node holds up all moves

Open, and no fix has been tried. **Found by** an independent test of moves within a disk (model-run).

**How it shows.** One slow node that is joining small holes holds up large puts that need the same on any other disk.

**Cause,** by reading. `Evictions::clear_windows` has one round for the whole cluster, with no time limit while the disk writes, and it goes on after its put has gone. B16's fix brought this.

**Script.** `tests/known_bugs/moves/slow_node_holds_up_all_moves.py`
