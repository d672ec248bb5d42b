# B292: an LMCache server that was given up for dead stores reused blocks

**Found by** an independent test of the last fixes (model-run). **Open.** It is what remains of [B268](b268-window-reused-before-its-store-lmcache.md).

**How it showed.** Llama, the `lmcache_driven` mode, and default timeouts. LMCache's server was stopped for 16 s during a prefill. vLLM gave it up and served other prompts.
The server then ran on, and six of seven later hits on the first prompt gave wrong tokens.

**Cause, by reading.** The server reads vLLM's blocks when it comes to a store, however late that is. Once a heartbeat has failed, LMCache's `get_finished` reports every pending store
as done. `salted.py` passes that on, so vLLM frees the blocks. `_finish_copies` also stops waiting then. Nothing withdraws the stores.

It also shows at 70c00c5, so B268's fix did not cause it.

**Also open, by reading only.** Pending loads are dropped in the same way, so a late one could write into blocks that another request now holds. `_finish_copies` also gives up after
`lmcache.mp.mq_timeout`, though the server may be healthy.

**No fix has been tried. The next to try** is to let no other process touch vLLM's blocks: `LMCacheConnector.__init__` sets `lmcache.mp.mp_transfer_mode` to `engine_driven`, as it turns off
`lazy_offload`. That one rule covers stores, loads, preemption and sliding windows.

- The script was run once in that mode. The prompt waited for the server, which was resumed by hand after 182 s, and none of seven hits was wrong. So the wait needs a bound too.
- Raise the engine keys' version, since wrong state may have been saved.
- A server with LMCache's default `--supported-transfer-mode` does not offer that mode. That needs a clear error, and it breaks set-ups that follow today's docs.
- Check that a late commit in that mode can't publish a staging buffer that has been reused, and measure the cost on a GPU.
- Make the script a regular test that counts hits, and add a stall during a load. Four tests in `test_lmcache.py` ask for `lmcache_driven`, and need replacing.

**If that mode must stay,** keep every copy's future, since LMCache keeps only a request's last and clears them all when it gives up. Leave a request out of `get_finished` until its copies have been
answered, and let `_finish_copies` wait with no deadline. A killed server never answers, so this needs proof that its process has ended, and a stalled one can stall the engine.

**Weighed, and not enough.** A new salt after the stall protects only this engine: others still find the wrong chunks. A check in the plug-in misses LMCache's own memory. Neither stops a late load.

**Script.** `tests/known_bugs/engines/lmcache_stores_after_it_was_given_up.py`.
