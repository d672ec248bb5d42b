# Capacity beside Mooncake 0.3.15

[The latest runs](#with-reno-and-the-new-cuts) pass at 92 on three seeds. The rest of this entry is from before them.

The target was 110 requests a second through a failover, with both shares above 95%. **It is missed.** kvkeep passes at 82 on three new seeds, and at 92
on one of two. [The baseline](yardstick.md) was 75 for certain and about 82, so these runs show no clear gain in capacity. It was not run beside them.
Mooncake, which is spared the failover, passes at 27 and fails at 30 on one seed. That makes 82 from 2.7 to 3.0 times its capacity.

Every row is a single run on an idle machine of 32 cores, and no byte was wrong in any. The machine is virtual, and "stolen" is how long its cores waited for
their host during a run of about 100 s. All runs but those of the last section are of 6db9cfb3. Each was `kvkeep bench replay` with the flags that the command shown gives it.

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

The same at 16 a second with `--surge=4 --memory=16GiB`, which is 64 a second for the 10 s that hold the failover. Each cell gives the on-time GB/s, and the
shares of LRU's hits and of found bytes.

| Seed | Before | During | After | On time again after |
|---|---|---|---|---|
| 201 | 0.651, 97.1%, 97.2% | 0.625, 24.1%, 28.0% | 0.650, 96.9%, 99.7% | 1 s |
| 202 | 0.815, 94.5%, 95.4% | 0.578, 19.1%, 20.8% | 0.632, 88.4%, 91.7% | 8 s |
| 203 | 0.780, 94.0%, 95.7% | 0.509, 15.4%, 17.4% | 0.697, 95.7%, 99.4% | 1 s |

A surge delivers only 54 to 73% of the bytes that come on time at 21 a second, which is clearly worse than steady overload. The cause was not looked for.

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

`benchmarks/capacity.py measure --setup agents kvkeep=92, -- --seed=201` had both shares at 100.0%, with 0.55 GB/s on time and a p99 of 117 ms.
It used 4.6 cores and 24% of the nodes' links, so 92 is only a lower bound, from one run. Mooncake was not run on this traffic.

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
