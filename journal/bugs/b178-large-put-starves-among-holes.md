# B178: large put starves among holes

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** If the free room is in small holes, a stream of smaller puts can keep a large one waiting until its deadline.

**Cause,** by reading. `make_room` returns `Later` from `waits_for_moves` with no claim, so smaller puts take what each round clears. B16's fix brought this, and is kept because the put used to evict.

**Script.** `tests/known_bugs/eviction/large_put_starves_among_holes.py`
