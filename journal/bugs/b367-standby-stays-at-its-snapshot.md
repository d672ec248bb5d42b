# B367: a standby never got past the snapshot that it had installed

Open. **Found by** a long run of the simulator (model-run) at 23b9104: one of 100,000 seeds, and none of 100,000 with `--turn-back`. It has not been seen on real processes.

**How it shows.** Of five masters, one is frozen, demoted, and thawed. It installs a snapshot at index 487, is sent the same snapshot again 14 ms later, and is made a voter.
It has applied nothing more 22 s later, while the others are at 515. It still calls itself recovering, and no voter. No answer was wrong.

**Cause.** The primary sends a snapshot whose index the standby has already acknowledged. Its answer then moves nothing on, so the primary never ends the transfer, and sends that snapshot for ever.
Why the second snapshot was asked for was not traced.

**A likely fix,** not yet made: `start_transfer` counts a snapshot as usable only if its index is above the follower's `matched`, and otherwise asks for a new one.
With that, this seed and the tests of the consensus crate pass. It has had no test of its own, no long run of the simulator and no independent test.

**Script.** `tests/known_bugs/cluster/standby_stays_at_its_snapshot.py`, or `kvkeep-sim --replay 99055`.
