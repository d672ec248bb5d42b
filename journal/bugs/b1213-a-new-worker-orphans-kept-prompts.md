# B1213: one new worker made every kept prompt unloadable (transformers)

**Found by** an independent test of the transformers adapter (model-run).

**How it showed.** Within 30 s of a new worker's start, no worker loaded any of five kept prompts.

**Cause.** Every key covers the digest of the probe's note. That had one copy, the server's `ttl` and no pin, and a note that could not be read was taken for none and replaced.

**Fix.** A note is put only after a miss. It is pinned, has no time to live, and has two copies where there are two hosts. Each keep covers it too, apart from the chain. A keep is not reported unless its note is kept.
That alone left a model with no note once its disks had gone, which [B1560](b1560-a-note-on-a-departed-disk.md) mends.

**Test.** `test_transformers_keeps.py`.

**Cost.** A save with a keep makes three more calls. If all of the note's disks are lost while no worker runs, the model's blocks are still orphaned.

[B1630](b1630-a-worker-forgets-its-note.md) later did away with the note.
