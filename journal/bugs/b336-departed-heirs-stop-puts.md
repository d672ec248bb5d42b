# B336: with no node, puts wait for departed lenders after a vouched `forget`

Open. **Found by** an independent test of [B332](b332-vouched-objects-dropped-at-the-next-restart.md)'s fix (model-run), which caused it.

**How it shows.** Lenders leave one after another, the last dies, and the masters restart. That one is forgotten with `--masters-are-current`. A lender that starts afterwards can put nothing, until the departed lenders that `status` names are forgotten.

**Cause.** They take the seats, and the restart has not yet been told to any witness.

No fix was tried. B332's was kept, since before it the next restart dropped those lenders' objects.

**Script.** `tests/known_bugs/witnesses/heirs_stop_puts_after_vouching.py`
