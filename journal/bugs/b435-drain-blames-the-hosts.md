# B435: `drain` blamed the hosts for a failed drive

**Found by** `a_drive_that_fails_every_read_and_write_is_replaced_and_named_until_it_returns`, once in CI, and then in 31 of 60 runs on a busy machine.

**Cause.** The drain tried the disk's last object and could not read it. `status` names a failed drive in place of its unreadable objects, and the command looked only for the latter.
So it took the stuck drain for a lack of hosts, and told the operator to add a node.

**Fix.** The command names the failed drive. The test is unchanged.
