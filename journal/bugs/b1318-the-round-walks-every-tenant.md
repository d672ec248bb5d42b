# B1318: the primary's round walked every tenant and disk

**Found by** an independent stress test (model-run).

**How it showed.** With 20,000 departed lenders an idle primary used 44% of a core, and a lone put could take over a second.

**Cause.** Shares, quotas, departed disks and the ends of pins were all worked out afresh every 50 ms.

**Fix.** That census now rests for 50 microseconds for each tenant and disk, and at most a second. Up to a thousand of them, it runs each round as before.

**Test.** `a_census_of_many_tenants_rests_in_proportion` counts how often it runs.

**Cost.** In a large cluster, shares can be a second old, and pins and keeps can end a second later.

**What is left.** Leases, purges and the pools of disks are still looked over each round. Nothing is kept up to date change by change.

**Measured since,** on a release build and a heavily loaded machine. Each lender was a tenant of its own, and left one object. There were 300 lone puts in each run.

| Departed lenders | Idle primary, of one core | Median put | Slowest put |
|---|---|---|---|
| 50 | 2% | 6 ms | 141 ms |
| 20,000, two runs | 17% and 18% | 31 and 25 ms | 111 and 246 ms |
