# B366: three of 80,000 simulated runs failed by the simulator's own checks

**Found by** a long run of the simulator (model-run), on 40,000 seeds each with and without `--turn-back`.

| Seed | What it reported | Cause |
|---|---|---|
| 33774 | An object came back | The record of an expired object gave up its room, which replaces it with a record of its own. The oracle took that for a new tenure. Nothing served it |
| 10665 | A put was `UNAVAILABLE` after the faults | Faults had destroyed a whole panel of witnesses. The audit's put came 2 ms after the operator's `forget`, and before the new panel sat |
| 11901, `--turn-back` | An object did not hit after the faults | The same, with a get before the `forget`. The object's put had not been confirmed, and it was `UNAVAILABLE` |

**Fix.** A record with no room that replaces itself leaves its object's tenure as it was, so a hit after the expiry still fails the run.
The audit waits, within its usual patience, until no panel has lost most of its disks for good. With half or more alive it does not wait.
A review (model-run) found that this left no check of reads in that time. So before it waits, every value whose put was confirmed must hit. About one run in 500 gets there.

**Test.** Those seeds at 35c81472 failed, and pass with this change alone. It costs nothing in the product.

**Left.** One run of 600 with `--neighbour` failed its last put. A clone had gone for good with the only free room, and puts [wait for such a disk](../../docs/eviction.md) for its lease, which outlasted the put. The check is unchanged.
