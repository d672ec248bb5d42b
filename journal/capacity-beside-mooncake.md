# Capacity beside Mooncake 0.3.15

[Later runs on three new seeds](figures-of-0.4.0.md) replace the headlines here: 87 passes, and 92 fails.

[The latest runs](#with-reno-and-the-new-cuts) pass at 92 on three seeds. [The surges](#a-surge) and [agents' traffic](#agents) were measured after them, and the rest of this entry before.

The target was 110 requests a second through a failover, with both shares above 95%. **It is missed.** kvkeep passes at 82 on three new seeds, and at 92
on one of two. [The baseline](yardstick.md) was 75 for certain and about 82, so these runs show no clear gain in capacity. It was not run beside them.
Mooncake, which is spared the failover, passes at 27 and fails at 30 on one seed. That makes 82 from 2.7 to 3.0 times its capacity.

Every row is a single run on an idle machine of 32 cores, and no byte was wrong in any. The machine is virtual, and "stolen" is how long its cores waited for
their host during a run of about 100 s. Runs are of 6db9cfb3 unless their section names another commit. Each was `kvkeep bench replay` with the flags that the command shown gives it.

## The scale model

`benchmarks/capacity.py measure SYSTEM=RATE, -- --seed=SEED`, in this order. The rate went down after each failure.

| System | Requests a second | Seed | Of LRU's hits | Of found bytes | On time, GB/s | p99, ms | Cores | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| kvkeep | 92 | 201 | 96.4% | 97.7% | 3.92 | 1,931 | 21.9 | 23 |
| Mooncake | 33 | 201 | 86.3% | 87.7% | 1.23 | 2,959 | | 9 |
| kvkeep | 92 | 202 | 78.1% | 80.1% | 3.56 | 2,019 | 21.8 | 169 |
| Mooncake | 30 | 201 | 85.3% | 86.5% | 1.11 | 2,901 | | 12 |
| kvkeep | 82 | 202 | 97.6% | 98.8% | 3.94 | 1,820 | 20.5 | 26 |
| Mooncake | 27 | 201 | 97.1% | 97.9% | 1.12 | 1,654 | | 5 |
| kvkeep | 82 | 201 | 99.0% | 99.3% | 3.52 | 1,708 | 17.9 | 2 |
| kvkeep | 82 | 203 | 97.9% | 98.7% | 4.01 | 1,812 | 20.5 | 1 |

The failure at 92 may be the host's, but it was not repeated, so it counts. Mooncake ran only with its [plain settings](mooncake.md) and its hot cache.

Three more runs of kvkeep, at 7f6fb024, were on a different machine of 32 cores with nothing else running:

| Requests a second | Seed | Of LRU's hits | Of found bytes | On time, GB/s | Cores | Nodes' links used |
|---|---|---|---|---|---|---|
| 92 | 301 | 95.8% | 97.7% | 4.12 | 14.1 | 69% |
| 100 | 302 | 90.1% | 92.3% | 4.61 | 17.4 | 78% |
| 100 | 303 | 92.2% | 94.8% | 4.51 | 16.9 | 76% |

## With Reno and the new cuts

The scale model at 92 a second, with three builds in turn on one machine of 32 Zen 3 threads, all without link-time optimization. At most 23 s were stolen, and no byte was wrong.
Each cell gives the share of LRU's hits, that of found bytes, and the cores. [Catching up](catching-up.md) has the changes, and d0b0eb05 has many others too.

| Seed | e063cba5 | d0b0eb05 | d0b0eb05 with Reno, by a switch |
|---|---|---|---|
| 501 | 92.9%, 94.9%, 24.0 | 94.2%, 96.0%, 25.1 | **96.3%**, 98.0%, 24.7 |
| 502 | 96.3%, 97.9%, 21.5 | 96.3%, 98.0%, 22.4 | **97.3%**, 98.9%, 21.8 |
| 503 | 95.9%, 97.6%, 21.6 | 96.2%, 97.8%, 23.0 | **97.2%**, 98.5%, 22.1 |

Reno was made the default on the strength of these runs. 92 is 3.1 times the rate at which Mooncake failed above, but that was on another machine.
A run of 20 s at 102, on the seed that was used for tuning, had 94.0% and 96.0%, and so failed.

**96 fails too,** in one run of 5753a2e7 on seed 701, with 2 s stolen. It had 93.8% and 96.0%, and 4.22 GB/s on time. It took 25.0 cores, 74% of the nodes' links and 68% of the workers'.

## Past capacity

A quarter of the model, with four runs side by side and at most 1 s stolen. The primary is killed halfway through each.

```sh
benchmarks/capacity.py measure kvkeep=RATE, -- --seed=SEED \
  --nodes=4 --machines=8 --clients=8 --sessions=100 --prefill=1000 --duration=30s
```

The rates were chosen as 1, 1.5 and 3 times a capacity of 21. That guess was too high, since 21 fails on every seed, so the true multiples are larger.
The runs at 63 have `--memory=16GiB`. The p99 delay before a load's start was at most 72 ms, in these and in the surges.

| Requests a second | Seed | On time, GB/s | Over that at 21 | Of LRU's hits | Of found bytes | p99, ms |
|---|---|---|---|---|---|---|
| 21 | 201 | 0.856 | | 94.2% | 96.0% | 2,157 |
| 21 | 202 | 0.932 | | 87.5% | 88.0% | 2,197 |
| 21 | 203 | 0.945 | | 90.8% | 92.5% | 2,031 |
| 32 | 201 | 0.958 | 112% | 73.0% | 75.7% | 2,065 |
| 32 | 202 | 0.975 | 105% | 64.3% | 66.5% | 2,099 |
| 32 | 203 | 1.016 | 108% | 63.6% | 67.0% | 2,123 |
| 63 | 201 | 0.894 | 104% | 31.7% | 36.7% | 1,748 |
| 63 | 202 | 0.794 | 85% | 25.2% | 29.6% | 1,812 |
| 63 | 203 | 0.943 | 100% | 28.9% | 33.5% | 1,851 |

## A surge

The same at 16 a second with `--surge=4 --memory=16GiB`, which is 64 a second for the 10 s that hold the failover. These runs are of 5753a2e7 without link-time optimization,
one at a time, after a short one that was discarded. No byte was wrong. The yardstick is a steady run at 20 a second:

| Seed | On time, GB/s | Of LRU's hits | Of found bytes | Nodes' links used | Stolen, s |
|---|---|---|---|---|---|
| 701 | 0.921 | 96.9% | 97.6% | 75% | 15 |
| 702 | 0.825 | 96.3% | 96.3% | 72% | 27 |
| 703 | 0.751 | 97.6% | 97.7% | 59% | 1 |

| Surge | On time in it, GB/s | Over that at 20 | Found bytes cut, and late | On time again after | p99 delay before a start, ms | Stolen, s |
|---|---|---|---|---|---|---|
| Seed 701 | 1.283 | 139% | 53%, 1.0% | 1 s | 11 | 19 |
| Seed 702 | 1.318 | 160% | 50%, 1.8% | 1 s | 2 | 47 |
| Seed 703 | 1.463 | 195% | 37%, 0.2% | 1 s | 2 | 3 |
| 701 with `--surge=3` | 1.331 | 144% | 38%, 0.6% | 1 s | 2 | 1 |
| 701 with `--encrypt=false` | 1.243 | 135% | 52%, 2.8% | 1 s | 2 | 9 |
| 701 with no fault | 1.298 | 141% | 53%, 0.5% | 1 s | 2 | 10 |

**Both targets, 100% and 5 s, are met here.** The ratios are somewhat generous, since 20 passes with room, most of all on seed 703. In a surge the nodes' links were about 90% used
and the machine took up to 8 cores, so links are the limit. The replay did not wait for its memory.

Earlier tries were worse. At 6db9cfb3, side by side on seeds 201 to 203, surges gave 0.625, 0.578 and 0.509 GB/s, and were on time again after 1, 8 and 1 s.
[A later one](catching-up.md) gave 0.43. Those shared a machine among three or four replays, and had start delays of up to 138 ms. That suggests threads which waited for a core,
but this build was not run side by side, so it is not shown. Nor was a surge run at full size.

## Blocks of 2 to 40 MB

The same quarter, with `--tenants=3 --tenant-skew=0 --tenant-block-sizes=SIZES`. Prompts are rounded to whole blocks, so the mixed runs offer about 13% fewer
bytes that LRU would hit. Even so their shares are 2 to 6 points lower.

| Sizes | Requests a second | Seed | On time, GB/s | Of LRU's hits | Of found bytes | p99, ms |
|---|---|---|---|---|---|---|
| `2MB` | 16 | 201 | 0.746 | 98.5% | 97.6% | 1,515 |
| `2MB,8MB,40MB` | 16 | 201 | 0.623 | 96.9% | 94.9% | 1,532 |
| `2MB` | 16 | 202 | 0.742 | 97.7% | 96.9% | 1,713 |
| `2MB,8MB,40MB` | 16 | 202 | 0.636 | 93.7% | 93.2% | 1,542 |
| `2MB` | 21 | 201 | 0.869 | 87.6% | 87.6% | 1,860 |
| `2MB,8MB,40MB` | 21 | 201 | 0.724 | 85.4% | 84.7% | 1,697 |
| `2MB` | 21 | 202 | 0.903 | 89.8% | 90.4% | 1,868 |
| `2MB,8MB,40MB` | 21 | 202 | 0.762 | 84.7% | 84.9% | 1,701 |

## Agents

At a quarter of the size, kvkeep passes at 75 and fails at 85. Mooncake, with no failover, passes at 12 and fails at 16. **That is 4.7 to 7.1 times, against a target of 3,** from single short runs on one seed.
The build is 5753a2e7, on one machine. kvkeep's three runs were side by side, and Mooncake's each alone.

```sh
benchmarks/capacity.py measure --setup agents SYSTEM=RATE, -- --seed=702 --memory=2GiB \
  --nodes=4 --machines=8 --clients=8 --sessions=100 --prefill=1000 --duration=15s
```

| System | Requests a second | Of LRU's hits | Of found bytes | On time, GB/s | p99, ms | Nodes' links used | Stolen, s |
|---|---|---|---|---|---|---|---|
| kvkeep | 75 | 95.8% | 95.8% | 0.428 | 249 | 61% | 172 for all three |
| kvkeep | 85 | 93.0% | 93.1% | 0.486 | 274 | 69% | |
| kvkeep | 95 | 88.0% | 88.0% | 0.528 | 306 | 79% | |
| Mooncake | 28 | 31.3% | 31.3% | 0.044 | 959 | 27% | 176 |
| Mooncake | 16 | 91.4% | 91.4% | 0.077 | 363 | 16% | 21 |
| Mooncake | 12 | 97.7% | 97.7% | 0.064 | 336 | 13% | 8 |

Mooncake's loads are late while its links are mostly idle. It had its plain settings, which were not tuned again for small blocks.

So short a prefill does not fill the cache. With 7,500 requests, which is the setup's own share, a run of Mooncake did not end within the 100 s that it was given.
kvkeep ran with that prefill for 20 s on seed 701, on another machine. At 100 a second it had 87.9% and 0.528 GB/s on time, with 1 s stolen. At 140 it had 47.1% and 0.400 GB/s,
with 178 s stolen and the nodes' links 99% used. So on this traffic **on-time bytes may fall past capacity.** Peers served only 7% of its bytes there, against about 30% with blocks of 2 MB.

## On a busy host

The first try was at 063be0fc, on another such machine, with the scale model's command. Its host took a seventh to a fifth of the cores' time from kvkeep's runs.
They are no measure of capacity, but they suggest that kvkeep loses much of it when its threads wait for a core.

| System | Requests a second | Seed | Of LRU's hits | Of found bytes | On time, GB/s | p99, ms | Cores | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| kvkeep | 92 | 201 | 57.4% | 58.6% | 2.33 | 1,899 | 19.7 | 450 |
| Mooncake | 33 | 201 | 70.8% | 72.3% | 1.01 | 3,280 | | 252 |
| kvkeep | 82 | 201 | 61.6% | 62.7% | 2.20 | 1,856 | 18.1 | 686 |
| Mooncake | 27 | 201 | 97.1% | 97.9% | 1.12 | 1,661 | | 155 |
| kvkeep | 75 | 201 | 90.1% | 90.6% | 2.93 | 1,813 | 18.4 | 558 |
| Mooncake | 27 | 202 | 96.4% | 97.0% | 1.24 | 1,904 | | 123 |
