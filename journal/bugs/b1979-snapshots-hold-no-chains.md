# B1979: after a start from a snapshot, eviction cuts prompts in the middle

Open. **Found by** an independent test of the core (model-run).

**How it showed.** After a rolling restart of the masters, 4 and 2 of 41 saves lost blocks that they built on. None of those prompts had been loaded since.

**Cause.** A snapshot holds each block's rank, but not its links. A load links its chain again, and a save names only its parent.

**Fix.** None was built. Links in the snapshot would change a stored format. A save that named its whole chain would cost each put a lookup for each earlier block.

**Test.** `tests/known_bugs/room/save_evicts_its_head_after_a_restart.py`.
