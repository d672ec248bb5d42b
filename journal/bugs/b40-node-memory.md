# B40: small objects took a node past its bound on memory

**Found by** an independent test of the nodes (model-run).

**How it showed.** Sixteen workers saving objects of 1 KB took a node to 3 GiB, against a bound of 1.25.

**Cause.** The scheduler bounds the bytes of footprints under way, but every write or read took a buffer of at least 312 KiB.

**Fix.** Buffers come in sizes from 4 KiB up, and a transfer takes the smallest that holds its footprint.

**Test.** `thousands_of_small_writes_at_once_take_little_memory`.

**Cost.** An object of many chunks that compresses to 128 KiB or less is written chunk by chunk, and not in one I/O.
