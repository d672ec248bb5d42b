# B1633: a worker saved into a key space that it left in the same call (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** Two workers started before the first node. The second one's `save` with a keep returned 384, and both loaded 0.

**Cause.** It had no note, and saved under its own digest. Its keep then read the other's note, and moved it to that key space.

**Fix, test and cost.** Those of [B1630](b1630-a-worker-forgets-its-note.md): a worker's keys no longer depend on anything in the cluster.
