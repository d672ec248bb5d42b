# B181: drain stuck at record limit

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** At `--max-records`, a drain does not move objects whose lent copy has been evicted.

**Cause,** by reading. In `Gate::admit` an object that is short of a copy is counted, so even its move is stuck at the limit, though a move adds no record.

**Script.** `tests/known_bugs/eviction/drain_stuck_at_record_limit.py`
