# B2150: a server that `kvkeep.qualify` started could lose its port

**Found by** CI, where `test_a_release_whose_hits_give_wrong_state_is_not` failed once with "the server did not start". A user would have been told not to try a sound release.

**Cause.** The command asked the kernel for a free port and let go of it. An engine binds its port only after its imports, tens of seconds later, and until then the kernel could give it to any program.
That run's log of the server was not kept, so it is an inference that this is what happened there. With the port taken on purpose, the command prints the same line.
Beside the engines' tests, 171 of 18,472 ports that a probe had let go could not be bound 20 s later. The tests of this command start eight servers.

**Fix.** The command keeps the port bound, without listening, until the server has ended. vLLM and SGLang bind with `SO_REUSEADDR`, which lets them in beside it. The tests now print the log of a server that did not start.

**The same mistake** is in no other test of the engines, which claim ports below the kernel's range. Their harness had a like one: it killed a server's process group again at each `stop`, when the id could have become another server's. It now does so once. No failure was traced to that.

**Test.** In `test_a_sound_release_is_safe`, another socket takes each server's port if it is free. It failed without the fix.

**Cost.** None.
