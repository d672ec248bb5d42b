# B1716: adding a second master held up puts

**Found by** a story about the record limit. No release has it.

**How it showed.** Puts were answered with "later" just after a sole master was given a member that had yet to answer.

**Cause.** A sole master kept no [lease](b28-two-clusters-after-recover.md), so it had none until the next heartbeat of a witness.

**Fix.** Its lease runs on from the moment that it was last alone.

**Test.** `the_default_limit_is_that_of_the_master_with_the_least_memory`.
