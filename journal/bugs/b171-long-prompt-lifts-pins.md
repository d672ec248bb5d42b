# B171: long prompt lifts pins

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** A prompt as large as the cache can lift another tenant's pins, if those hold over a quarter of one node.

**Cause,** by reading. `outgrows_cache` admits 90% of the disks, pinned room included. The save reaches `Effort::LastResort`, where `Evictions::pin_limit` holds each disk to its own quarter.

**Script.** `tests/known_bugs/eviction/long_prompt_lifts_pins.py`
