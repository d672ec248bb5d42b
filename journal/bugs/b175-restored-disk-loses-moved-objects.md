# B175: restored disk loses moved objects

Open, and no fix has been tried. **Found by** an independent test of moves within a disk (model-run).

**How it shows.** After a node's disk is restored, objects that were only moved within it since the backup miss.

**Cause,** by reading. The record names the new copy, which the restored disk's report lacks. B16's fix brought this.

**Script.** `tests/known_bugs/moves/restored_disk_loses_moved_objects.py`
