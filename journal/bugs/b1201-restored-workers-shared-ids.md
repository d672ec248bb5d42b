# B1201: workers restored from one checkpoint shared object ids

**Found by** an independent test of the clients, after a review of the code (model-run).

**How it showed.** One worker's save was `SAVED` and then missed, and a local cache served a removed value.

**Cause.** A client drew one seed, and made all its object ids and session numbers from it. The primary took a commit of a known id for a repeat, whatever its keys.

**Fix.** Each object id, session number and name in a local cache comes from the kernel when it is needed. A commit is `SAVED` only if that object holds those keys.

**Test.** `workers_that_are_restored_from_one_checkpoint_share_no_object_id`. The tester's script needs CRIU 4, which could not be had, so it was not run again.

**Cost, and what is left.** Each call, and each object that it saves, makes one more system call.
