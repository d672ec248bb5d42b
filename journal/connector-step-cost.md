# What the vLLM connector costs a step

## A shared prefix

A study of 0.5.0 (model-written) asked for 16 samples of a cached prompt of 1,024 tokens, and saw it loaded 16 times: 348 to 377 MB, in 68% of the KV cache. vLLM hashes a load's blocks only when the load has ended.

The study's patch made a request wait while any parked request loaded its next chunk. Reading it showed three faults, which `shared_loads.py` avoids:

| Fault | Rule |
|---|---|
| A request that shares one chunk of system prompt would wait for another's whole history | It waits only if it needs an eighth of that load or more |
| Windows and states are loaded only for the point where the leader resumes. Requests that branch earlier would wait in a row, each for nothing | A hybrid waits only for a load that ends within its own prompt |
| If loads fail, or vLLM hashes the blocks differently (two names for one LoRA adapter), N requests would wait N deadlines | A request waits again only if its last wait brought what it expected |

One wait for each request was considered too. It fails for nested prefixes: all wait for the system prompt, and each group of samples then loads its own prompt 16 times.
With SmolLM2-135M, 16 samples now load 1,024 tokens and 23.6 MB, on one rank and on three (one run each).

## The step

`tests/engines/bench_steps.py` runs 128 requests through 64 narrow layers, with one save in each step, and takes each call's CPU on its own thread. A chunk has 1 MiB, the least that the CPU's kernels allow.

| Milliseconds of CPU, at a load average of 80 to 150 | Before (three runs) | After (eight runs) |
|---|---|---|
| The connector's calls in a step, median | 1.52 to 1.59 | 0.55 to 0.64 |
| Its wrappers of `allocate_slots` (two runs before) | 0.56 to 0.59 | 0.09 to 0.18 |
| A save's NaN scan and canary | 3.0 to 3.3 | 0.51 to 0.73 |
| The same in the study's script, whose tensors are tiny (one run) | 1.70, in 333 calls to torch | 0.085, in 3 |

The old and new runs were interleaved, and some ran side by side. **The aim was 0.4 ms for each, and the step misses it.** So do the checks here, where half of their time is the reading of that MiB.

With a release build at a load average of 1 to 2, three runs took **0.66, 0.63 and 0.60 ms** a step, and **0.43, 0.44 and 0.42 ms** for the checks. So the load was not the cause.
The plan took 0.30 to 0.33 ms, and handing over, collecting and releasing the save 0.20 to 0.21. The scan took 0.26 to 0.28 ms for its MiB, and the canary 0.16.
With eight heads a save has eight parts, and the canary is read after each: 0.4 to 0.47 ms, beside 0.7 ms for scanning 4 MiB.

**Guessed wrongly: that the study had counted everything.** vLLM calls `allocate_slots` for each running request, and three of our wrappers sat on it. They took 0.59 ms a step. One plain wrapper now passes running requests straight on.

What each change gained, in single runs at a load average of 50 to 120, in ms:

| Change | Before | After |
|---|---|---|
| Plan saves only for requests that end a chunk, and skip the origin's checks for plain ones | 1.25 | 0.43 |
| Keep those two facts in a dict and a set, so that no request's record is touched | 0.43 | 0.31 |
| One wrapper of `allocate_slots` | 0.59 | 0.11 |
| One gather of all layers for the NaN scan | 2.73 | 0.83 |
| On a CPU, scan in place as integers | 0.83 | 0.41 |
| One gather for the canary's marks, three times a save | 0.49 | 0.33 |
| Read the marks once, after the copy, and on a CPU with no call to torch | 0.33 | 0.13 |

The checks before a read now only compare addresses. That is no weaker: a cleared mark stays cleared until it is planted again, which first waits for the saves.

**The limit.** All of this runs with cold caches, after a forward pass. An empty hook then takes 3 to 10 µs, and reading 1 MiB once took 0.26 ms. So a gather (0.86 ms with its maximum, 0.64 with a sum) could never meet the target on a CPU.
On a GPU the scan is about eight calls to torch, whatever the number of layers. No GPU has run it.

**What stands in the way.** Two thirds of the step is one save's planning, hand-over and release: about 40 small functions, each run once and cold. Planning saves only at every eighth step would share that cost out.
It was not built. A request that ends in between would need its save planned outside any step, where neither a sleep nor a reset waits for it, and that risks wrong state for 0.2 ms.

**A fault found on the way.** `Joined` kept raw addresses. If a program resized the KV cache's storage, the canary noticed and was planted again, but saves and loads of scattered layers went on using the freed memory (B2460).

## The scan in Rust

NumPy read each block twice, once for each sign. `holds_nan` tests both in one pass. A layer's block is 4 KiB here, which is too short for the processor to prefetch.
These are the medians of 100 scans of a cold MiB in a small program, in two runs at a load average of 150:

| Order of reading | Microseconds |
|---|---|
| One layer after another | 201 to 210 |
| Four layers side by side, 256 bytes of each | 161 to 165 |
| **Eight layers, 128 bytes of each** | 148 to 153 |
| One after another, with x86's prefetch of the next | 156 to 158 |
| The same MiB again, from the processor's cache | 85 to 88 |

## The step with that scan

Three runs of `bench_steps.py --steps 60`, each in a scheduling group of its own at nice -15. The machine never became idle, and the library was a dev build (`opt-level = 1`), which affects the scan but not the step.

| Load average | Step, median | Step, worst | `allocate_slots` | NaN scan | Canary |
|---|---|---|---|---|---|
| 261 | 0.84 ms | 1.13 | 0.13 | 0.40 | 0.22 |
| 235 | 0.78 ms | 0.94 | 0.13 | 0.37 | 0.19 |
| 201 | 0.71 ms | 1.00 | 0.11 | 0.34 | 0.17 |

**Both the step and the checks miss 0.4 ms.** These runs show no gain from the scan in Rust, but the old scan did not run beside them. Priority gives a thread its core and not its caches, and every figure fell with the load.
A fourth run, at a load average of 105 and with timers inside the plan, took 0.67 ms a step and 0.46 for the checks:

| Part of the step | ms |
|---|---|
| Planning its one save | 0.21 |
| Handing that save to a thread (`wait_for_save`) | 0.10 |
| Collecting it and releasing its blocks (three calls) | 0.13 |
| Finding the due request among 128 | 0.05 |
| The rest of the plan, with the timers | 0.10 |
| Counters | 0.05 |
| Other calls | 0.04 |

So one save's path takes 0.43 ms by itself, and 0.4 is out of reach at this load while each step has a save.

With a release build at a load average of 1 to 2, three runs took **0.66, 0.63 and 0.60 ms** a step, and **0.43, 0.44 and 0.42 ms** for the checks. So the load was not the cause.
The plan took 0.30 to 0.33 ms, and handing over, collecting and releasing the save 0.20 to 0.21. The scan took 0.26 to 0.28 ms for its MiB, and the canary 0.16.

## The streaming load

A staged load of 20 batches made 21 lookups, and now makes one (`test_pages.py` counts them). Its time was not measured, as only a GPU takes that path.
