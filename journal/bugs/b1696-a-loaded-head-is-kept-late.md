# B1696: a server with `keep` kept a loaded head only once the answer had ended (vLLM)

**Found by** an independent test of real servers (model-run).

**How it showed.** A flood during the answer took the head. The tail was kept for an hour, and the prompt loaded 0 of 1,024 tokens.

**Cause.** A save named only the chunk before it, and its keep covers only what it names.

**Fix.** A save that will be kept names all of its prompt's chunks.

**Test.** `test_a_servers_keep_covers_a_loaded_head_before_the_answer_ends`.

**Cost.** Such a save sends 32 bytes for each earlier chunk.
