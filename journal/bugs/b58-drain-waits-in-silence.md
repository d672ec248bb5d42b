# A drain with too few hosts waited in silence

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** With two copies and one host left, `kvkeep drain` printed nothing, for ever.

**Cause.** The command never looked at the cluster's problems.

**Fix.** It prints each new reason that the primary gives for being stuck, and goes on waiting, since a host may be added.

**Tests.** `a_drain_with_too_few_hosts_says_so_and_ends_when_one_returns`.

**Cost.** None.
