# Capacity beside Mooncake 0.3.15

At 063be0fc, on an idle machine of 32 cores whose host was busy: `benchmarks/capacity.py measure SYSTEM=RATE, -- --seed=SEED`.

| System | Requests a second | Seed | Of LRU's hits | Of found bytes | On time, GB/s | p99, ms | Cores | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| kvkeep | 92 | 201 | 57.4% | 58.6% | 2.33 | 1,899 | 19.7 | 450 |
| Mooncake | 33 | 201 | 70.8% | 72.3% | 1.01 | 3,280 | | 252 |
| kvkeep | 82 | 201 | 61.6% | 62.7% | 2.20 | 1,856 | 18.1 | 686 |
| Mooncake | 27 | 201 | 97.1% | 97.9% | 1.12 | 1,661 | | 155 |
| kvkeep | 75 | 201 | 90.1% | 90.6% | 2.93 | 1,813 | 18.4 | 558 |
| Mooncake | 27 | 202 | 96.4% | 97.0% | 1.24 | 1,904 | | 123 |
