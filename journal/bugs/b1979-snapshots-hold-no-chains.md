# B1979: after a start from a snapshot, eviction cuts prompts in the middle

Open. **Found by** an independent test of the core (model-run).

**How it showed.** After a rolling restart of the masters, 4 and 2 of 41 saves lost blocks that they built on. None of those prompts had been loaded since.

**Cause.** A snapshot holds each block's rank, but not its links. A load links its chain again, and a save names only its parent.

**Fix.** None was kept. Links in the snapshot would change a stored format. A save that named its whole chain would cost each put a lookup for each earlier block.

**What failed.** `match_prefix` was made to link a chain as a load does, by counting as a use. The script then lost nothing in 26 saves, where it had lost blocks in 2 of 41, and all stories passed.
But that only fits the script, which asks before each save. A worker that just saves would gain nothing, and a mere look at a prompt would protect it and renew its pins. It stayed out.

**Test.** `tests/known_bugs/room/save_evicts_its_head_after_a_restart.py`.
