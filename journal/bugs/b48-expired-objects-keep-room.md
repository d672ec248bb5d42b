# Expired objects kept their room, and live ones were evicted

**Found by.** An independent test of the core (model-run).

**How it showed.** 72 of 80 objects with no time to live were evicted, though live objects never took over 63% of the room.

**Cause.** Expired records were swept away only every 10 s, and the policy ranked them as recent meanwhile.

**Fix.** A sweep follows each second of the log's clock, with a rest in proportion to the records that it scans.

**Tests.** `expired_objects_make_way_before_live_ones`.

**Cost.** Sweeps may take up to ten times as much of the job thread.

**Left, or guessed wrongly.** With 60 million records on disks that hold expiring ones, the rest is 6 s. A tenant whose expiring
objects fill its quota faster than that can still lose live ones.
