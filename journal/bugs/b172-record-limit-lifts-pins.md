# B172: record limit lifts pins

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** At `--max-records`, pins can be lifted while unpinned objects remain, if some disk holds only pins.

**Cause,** by reading. `keep_to_record_limit` draws six disks. If each draw hits a disk with only pins, `take_advice` sets `found_no_victim`, and the next round cuts the pins. B141's fix missed this.

**Script.** `tests/known_bugs/eviction/record_limit_lifts_pins.py`
