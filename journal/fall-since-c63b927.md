# Why on-time bytes past capacity fell after c63b927

At 120 requests a second the scale model delivered 2.4 GB/s on time at c63b927, and 0.7 at 6b3d1a5, 322 commits later. The suspect was acd46e93, after which a full
disk makes no spares. **That guess was wrong. The cause is e499ff0d,** which lets a load stop waiting for room in its local cache.

Each commit ran its own replay, with all 16 nodes and 32 machines, and with sizes and speeds at an eighth: 120 a second, a prefill of 3,000, 20 s, and the primary killed.
That takes six cores and 45 s. Figures are on-time GB/s, scaled up to the full size. "Patient" has one line taken out, `has_time = false` in the client's `local_cache/load.rs`.

| Build | Seed 1 | Seed 2 | Seed 3 | From peers, seed 1 | Nodes' links used, seed 1 |
|---|---|---|---|---|---|
| c63b927 | 3.22 | 3.10 | 3.08 | 43% | 68% |
| The parent of acd46e93 | 3.20 | | | 42% | 68% |
| acd46e93 | 3.30 | | | 44% | 67% |
| e499ff0d | 0.78 | | | 36% | 82% |
| e499ff0d, patient | 3.43 (0.94) | (1.37) | 2.97 | 44% | 68% |
| 6b3d1a5 | 0.69 | 0.87 | 0.91 | 35% | 79% |
| 6b3d1a5, patient | 3.25, 3.33 | 3.08 (0.51, 1.47) | 2.90, 2.97 | 44% | 66% |

The runs in brackets met a load average of 160 to 215, and got 3.7 to 4.5 cores where the other patient runs used 4.9 to 6.1. So waiting does not save a run that is short of CPU.
The parent of e499ff0d does not compile, which is why the line was taken out instead.

## Why it matters so much

This part is reasoning from those figures and the code. The queue for room was a limit that nobody had designed: a machine had at most its cache's 100 MiB in flight, and the other loads
waited without using a link. Every fetch was also cached, so peers could serve it. After e499ff0d a load that has waited a quarter of its timeout fetches everything uncached.
It is mostly late by then, and its bytes make the others late too.

So a load that never waits for room needs some other limit on what is in flight, and one that is already late should end rather than fetch.
