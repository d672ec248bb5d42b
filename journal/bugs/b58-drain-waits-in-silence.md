# A drain with too few hosts waited in silence

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** With two copies and one host left, `kvkeep drain` printed nothing, for ever.

**Cause.** The command never looked at the cluster's problems.

**Fix.** It prints each new reason that the primary gives for being stuck. The primary names a draining disk that has too few hosts
left, and the command then fails, unless a node that is away may yet return.

**Tests.** `a_drain_with_too_few_hosts_says_so_and_ends_when_one_returns`, `a_drain_fails_if_too_few_hosts_are_left_and_none_is_away`,
`a_drain_with_too_few_hosts_is_reported_for_its_disk_until_one_joins`.

Without the fix, the first two hung. They now fail after a minute.

**Cost.** None.

**Guessed wrongly.** Failing on the text of the cluster's problem did not work, since that outlives a node's return.
