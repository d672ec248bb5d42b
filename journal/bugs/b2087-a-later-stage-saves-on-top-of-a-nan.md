# B2087: a later stage of a pipeline saves on top of a hidden NaN (vLLM)

Open. **Found by** an independent test of the fix of B2067 (model-run).

**How it showed.** With two stages and an FP8 cache that skips layer 0, a hit gave wrong tokens. `later_stage_saves_on_top_of_a_nan.py` shows it.

**Cause.** Only the worker that sees the NaN marks its blocks. The next stage saves what it computed from them, and a sound run later fills in the first stage's part.

**Not fixed.** It was found too late for an attempt. The mark would have to reach every worker before any of them saves that step.
