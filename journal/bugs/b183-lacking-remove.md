# B183: lacking remove

Open, and no fix has been tried. **Found by** an independent test of moves within a disk (model-run).

**How it shows.** A key that a restored disk lacks is a `MISS`, and yet its remove says `REMOVED`.

**Cause,** by reading. Such a record is now kept as absent, and a remove counts it. B11's fix brought this.

**Script.** `tests/known_bugs/moves/lacking_remove.py`
