# B292: an LMCache server that was given up for dead stored reused blocks

**Found by** an independent test of the last fixes (model-run). It is what remained of [B268](b268-window-reused-before-its-store-lmcache.md), and also shows at 70c00c5.

**How it showed.** Llama, the `lmcache_driven` mode, and default timeouts. LMCache's server was stopped for 16 s during a prefill. vLLM gave it up and served other prompts.
The server then ran on, and six of seven later hits on the first prompt gave wrong tokens.

**Cause.** The server copies from and to vLLM's blocks when it comes to a request, however late that is. Once a heartbeat had failed, LMCache reported every pending store and load as
done, so vLLM reused the blocks. Nothing withdrew the copies.

**Fix.** Each copy has a permit, an empty file in `/dev/shm`, which the worker removes before it reports the copy as ended. The plug-in, which runs in the server, lets a store count only if the permit is still there
when the blocks have been read. A load writes only under a lock on its permit, and the worker keeps the request parked until it has had that lock too. The kernel ends a lock with its process, so no guess about
a server's death is needed, and a lost or late message is harmless. A worker makes no copies with a server that does not announce permits in the same folder.

In the `engine_driven` mode on a GPU, LMCache reads the blocks on a thread that first waits for the server, which by reading has the same fault. The worker now copies within the step, as it does on a CPU.

**Tests.** In `test_lmcache_stalls.py`, the four about a store or a load that starts or ends late. If the plug-in ignores permits, three give wrong tokens, one of them through a late load.
The first script passed too, with seven right hits of seven, and gave way to them.

**Cost.** None of it could be measured on a GPU.

- The server's thread waits for each copy to end on the device, so workers that share that thread no longer overlap their copies.
- In the `engine_driven` mode on a GPU, stores no longer overlap the next step.
- Containers that share no `/dev/shm`, as `--isolated-ipc` allows, get no caching in the `lmcache_driven` mode.
- A server that stalls within a load's write holds up that request, and any call that may take the KV cache back. Nothing else is safe while it can still write.

**Weighed, and not done.**

- Forcing the `engine_driven` mode is simpler. But a default server does not offer it, it sends routers no events, and by reading it puts a whole hit into one message, which can't pass 4 GiB.
- Keeping blocks until the server answers needs proof that a silent server has ended. A closed connection is none, since a proxy may close it.
- A new salt after the stall protects only this engine, and stops no late load.
