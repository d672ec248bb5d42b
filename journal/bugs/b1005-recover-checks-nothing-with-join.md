# B1005: `recover` checked nothing on a master with `--join` and no log

**Found by** an independent test of the masters (model-run).

**How it showed.** It exited 0 with no node up, and the intact masters gave way to its empty log.

**Cause.** Such a master has no members, so it had reached them all.

**Fix.** A master with no members has not reached them all. One whose folder is empty, damaged or copied must reach its whole list too.

**Test.** `a_master_that_knows_no_members_has_not_reached_them_all`.
