# B1631: a note was put back over another whose nodes were only away (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** After a purge, a new worker kept a prompt. An older worker's next request came while two nodes paused, and then no worker could load that prompt.

**Cause.** The older worker took the hidden note for a lost one, and put its own under that key. That came from B1560's fix.

**Fix, test and cost.** Those of [B1630](b1630-a-worker-forgets-its-note.md): there is no note any more.
