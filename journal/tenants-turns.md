# How do tenants share a node's link?

**Chosen:** one set of turns for all tenants, given out by start-time fair queueing, with three further turns for light tenants.

Each tenant used to have its own turns, at least three, and nothing capped their sum. So 64 tenants left every transfer half done at its deadline.
Here 64 clients load four blocks of 8 MB within 1 s, through one link of 200 MB/s. The figures are the share of the link that became usable heads.
Each row is one run on a busy machine, not side by side.

| Tenants | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| 6b3d1a5 | 96% | 96% | 0% | 0% |
| Now | 90% | 101% | 94% | 96% |

With 64 tenants no load is whole, since each one's share is under a block a second. In the scheduler's tests, a light tenant's 8 MB arrive within 330 ms
beside one heavy tenant or 64. Before, it got 6 MB in 1.85 s. That was not measured with real processes.

| Option | Outcome |
|---|---|
| Two classes, over and under the mean use | Not built. Half of 64 heavy tenants are under the mean, and would crowd out a light one |
| An account for each of the four queues of paces | Failed. A tenant with 256 clients stands in every queue, and left one with four under 40% of the link |
| One account, and light means 128 MiB behind | Failed. Tenants in an emptier queue got 160 MB each, and the others 70 |
| One account, and light means 16 MiB behind | Chosen. The least served gets over three quarters of the mean |
