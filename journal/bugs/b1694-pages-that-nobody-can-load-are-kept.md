# B1694: pages that nobody could load used up the room for keeps (SGLang)

**Found by** an independent test of real servers (model-run).

**How it showed.** Thirty equal requests with a random key each filled 95% of the limit. A plain prompt was then saved unkept, and evicted.

**Cause.** SGLang offered those pages like any others, and the backend sees only hashes.

**Fix.** With `keep`, the adapter stops such a node before SGLang queues its write.

**Test.** `test_sglang_keeps.py`.

**Cost, and what is left.** It costs nothing. By reading, a server that shares nothing still keeps its saves, which only it can load.
