# B2068: a program's write is forgotten once its block leaves the window (vLLM)

Open, as a part of [K9](k9-writes-into-vllms-kv-cache.md). **Found by** an independent test of K9's checksums (model-run).

**How it showed.** A program cleared a full block of a Mistral between two steps. The later chunks were saved, and their hit was wrong. `write_forgotten_outside_the_window.py` shows it.

**Cause.** The sums are compared only as a save begins, and by then the request no longer has that block.

**Not fixed.** No attempt was made. Each block would have to be compared as it leaves the window, and a failure passed on to the later blocks.
