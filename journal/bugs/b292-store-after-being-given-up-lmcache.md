# B292: an LMCache server that was given up for dead stores reused blocks

**Found by** an independent test of the last fixes (model-run). **Open.** It is what remains of [B268](b268-window-reused-before-its-store-lmcache.md).

**How it showed.** Llama, the `lmcache_driven` mode, and default timeouts. LMCache's server was stopped for 16 s during a prefill. vLLM gave it up and served other prompts.
The server then ran on, and six of seven later hits on the first prompt gave wrong tokens.

**Cause, by reading.** The server reads vLLM's blocks when it comes to a store, however late that is. Once a heartbeat has failed, LMCache's `get_finished` reports every pending store
as done. `salted.py` passes that on, so vLLM frees the blocks. `_finish_copies` also stops waiting then. Nothing withdraws the stores.

**Script.** `tests/known_bugs/engines/lmcache_stores_after_it_was_given_up.py`.
