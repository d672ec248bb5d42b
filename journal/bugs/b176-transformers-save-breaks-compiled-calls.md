# B176: transformers save breaks compiled calls

Open, and no fix has been tried. **Found by** an independent test of the fixes of the adapters (model-run).

**How it shows.** While transformers' `save` runs, another thread's call of anything compiled with `fullgraph=True` can raise.

**Cause,** by reading. `second_pass.on_copies` sets `force_eager` for the whole process, and restores it in the middle of that call. B76's fix brought this, and is kept because wrong tokens are worse. The compiler should be off for the saving thread alone.

**Script.** `tests/known_bugs/adapters/transformers_save_breaks_compiled_calls.py`
