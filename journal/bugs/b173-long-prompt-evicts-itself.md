# B173: long prompt evicts itself

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** A prompt that nearly fills the cache can evict its own blocks, if it has two copies on hosts of unequal size or pins take some of its room.

**Cause,** by reading. `outgrows_cache` and `Chain::prefer` add up capacities, though a host holds only one copy of a block and pinned room can't be used. B136's fix missed this.

**Script.** `tests/known_bugs/eviction/long_prompt_evicts_itself.py`
