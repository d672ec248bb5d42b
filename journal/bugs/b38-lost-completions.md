# B38: a signal lost completions, and calls hung for ever

**Found by** independent tests of the clients and of others' leads (model-run).

**How it showed.** One Ctrl-C lost a poll's completions, killed a `BackgroundSaver`, or left asyncio tasks waiting. So did a loop that closed with a task pending.
With a local cache, a cancelled put kept its buffer. A call of 300,000 keys with a timeout of 0.3 s took up to 1.5 s.

**Cause.** Python runs a handler as a native call returns, and the call's result is then dropped: the completions, or the new call's id. `AsyncClient` watched its
queue from one loop only. No cancel reached a put that waited for the cache's writer. The deadline left out the conversion of arguments, and each key's result was made anew.

**Fix.** Python chooses the id, and owns the list that a poll fills, so an exception undoes either. Each loop has its own queue. A cancel ends the wait for the
writer. The deadline runs from the call's start, and equal results share one object.

**Tests.** `tests/python/test_interruptions.py` raises at each point in turn at which a handler can run. `as_root_a_local_cache_that_hangs_costs_only_its_own_hits` cancels a put.

**Cost.** With a local cache, each call takes the client's lock once or twice more. A cancelled prefetch counts 0.

**What is left.** Results are still handed over after the deadline, and converting the arguments is not cut short by it. Those 300,000 keys took 0.34 to 0.56 s in a debug build on a loaded machine, and two million took 2.5 s
in a release build, with a timeout of 0.05 s. With a timeout of 3 s they still ended 0.7 s late, half of that in Rust and half in Python, so cutting the conversion short would not do. A call owes a result for each key, so no timeout can be kept for every number of keys. Only a limit on a call's keys would bound it,
and programs that follow today's manual may pass any number.

So it is a line in docs/limits.md. These are seconds past the timeout, for `exists` against a frozen master, in three runs each. The build was 6b3d1a5's
Python package, on 32 EPYC cores with a load average of 53.

| Keys | Timeout of 0.05 s | Timeout of 3 s |
|---|---|---|
| 10,000 | 0.002 to 0.004 | 0.004 to 0.006 |
| 100,000 | 0.04 to 0.06 | 0.04 to 0.06 |
| 1,000,000 | 0.93 to 1.05 | 0.38 to 0.45 |
