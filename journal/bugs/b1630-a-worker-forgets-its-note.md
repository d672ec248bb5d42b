# B1630: a running worker forgot the note under which it had kept a prompt (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** In a cluster of lenders, one left. Another then loaded 0 of the 384 tokens that it had kept on its own disk.

**Cause.** Every key covered the digest of a note: one shared object with a model's state for a fixed prompt. Workers had to agree on that note through a cache,
in which any object may be hidden or lost. B1213, B1560, this bug, [B1631](b1631-a-note-is-put-back-over-another.md) and [B1633](b1633-workers-before-nodes.md) were five ways in which they did not.

**Fix.** There is no note. Each block ends with its model's sample of that state, the stamp, and a load stops at the first block whose stamp is not close.
So a block depends on no other object. A worker that meets a foreign stamp saves that prompt in a second chain, whose keys cover its own stamp exactly, and every load looks at both.
A save with a keep first reads the blocks that it found and that its request has not read.

**Test.** `test_transformers_keeps.py`. Its first three tests replace those of the notes.

**Cost.** A block grows by 2 KiB a layer. A load and a save each look up one more key, the load at the same time as the others. transformers starts cold.
Workers that differ only in their stamps now show one key space in `status`, and say so in their logs. For a prompt that a stranger saved first, twins share only if they agree to the last bit.
If two such strangers save one block at the same moment, the later one's keep covers the other's block.

**Considered.** A set of notes that only grows would have mended all three scripts, but loses every block if a note's disks go while no worker runs.
Rounding the state into the keys needs no object either, but only by chance keeps apart states that are a few tolerances apart.
