# B540: a replay of an old log accepts what 6b3d1a5 refused

**Found by** reading, before any release had it.

**How it shows.** After an upgrade, a master that replays an entry holds a record that one with a later snapshot lacks. That record may be in the way of a later put's, which is lost.

**Cause.** 6b3d1a5 refused some puts, further copies and adoptions by the state of its lenders' panels and its unaware disks. The replay did not keep that state.

**Fix.** `legacy/replay.rs` keeps it, from the log or from a snapshot. A folder that 6b3d1a5 upgraded from 0.3.0 now keeps the panel that it was given, too.

**Test.** The two `a_replay_refuses_…` tests in the catalog's `upgrades.rs`.
