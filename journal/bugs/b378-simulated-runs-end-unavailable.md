# B378: three simulated runs end with calls that are `UNAVAILABLE`

Open. **Found by** long runs of the simulator (model-run) at d9104f2: two of 100,000 seeds, and one of 100,000 with `--turn-back`. None had a wrong value.

| Seed | How it shows | Likely cause, from the replay's log |
|---|---|---|
| 421659 with `--turn-back`, and 446187 | The audit's last put is `UNAVAILABLE` | It is made about when a dead disk turns dormant and is forgotten, and may have waited for that disk |
| 473463 | Some of the audit's gets don't hit, which it reports as a loss | They are answered `Offline`. The only node can't read its index, and mounts again every few seconds |

Neither cause is confirmed, so it is not known whether the product or the audit is wrong. No fix was tried, and the audit is unchanged.

With `--emptied`, 10 of 15,000 seeds failed at 1ce9edc. Two were traced, and looked like gaps in the oracle. Seed 11655, "saved with no record", is unexplained. The script does not run those.

**Script.** `tests/known_bugs/cluster/simulated_runs_end_unavailable.py`
