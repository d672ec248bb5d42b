# B1772: the user's code was not held on a thread that was named like kvkeep's (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** A `BackgroundSaver`'s callback edited the model and undid that. The state was saved, and a twin answered wrongly.

**Cause.** The hold knew kvkeep's threads by their names.

**Fix.** A thread runs on only while it does a piece of work that the adapter gave to one of its own pools.

**Test.** The other thread in `test_transformers_threads.py` now has such a name.

**Cost.** A lookup that begins during a hold waits for its end, and may miss.

**Guessed wrongly.** That a pool's own files could run on. A function in C that is handed to a pool is called from there, as that test's edit of a weight showed.
