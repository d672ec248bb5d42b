# B182: saves stall at record limit

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** Saves that together pass a small `--max-records` stop every tenant's puts until their deadline.

**Cause,** by reading. `keep_to_record_limit` orders with `Effort::Usual` even after it has lacked victims, so it never cuts a growing chain.

**Script.** `tests/known_bugs/eviction/saves_stall_at_record_limit.py`
