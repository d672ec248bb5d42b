# The test of idle connections failed with "early eof"

**Found by** a run of the tests on a busy machine.

**Cause.** The test's. A node ends a connection that it accepts while its process forks, since the child may hold it, and a client dials again. The test's peer does not, and another test in the same process forked.
Forking in a loop beside the test gave that error at once.

**Fix.** `a_forked_child_keeps_no_descriptor_that_holds_the_lock` has a process of its own. Neither test's checks changed.
