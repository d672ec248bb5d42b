# B400: a master's start revives pins that had ended

Open. **Found by** reading (model-run), and then shown on real processes. It was a known cost of [B9](b09-pins-lost.md)'s fix.

**How it shows.** Pins on a fifth of the disks lapse, and larger objects are pinned in a sixth. After a restart of the masters, a flood evicts 12 of those 20.

**Cause.** A record keeps its pin for ever, and only the policy knows that it has ended. After a start the old and the new together pass the bound, and the largest are lifted.

**Script.** `tests/known_bugs/disks/restart_revives_lapsed_pins.py`
