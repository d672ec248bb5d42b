# Expired objects kept their room, and live ones were evicted

**Found by.** An independent test of the core (model-run).

**How it showed.** 72 of 80 objects with no time to live were evicted, though live objects never took over 63% of the room.

**Cause.** Expired records were swept away only every 10 s, and the policy ranked them as recent meanwhile.

**Fix.** A sweep follows each second of the log's clock, with a rest of a tenth of a second.

**Tests.** `expired_objects_make_way_before_live_ones`.

**Cost.** While any object has a time to live, the job thread scans those disks' records each second. Where that takes most of a second, audits get only a tenth of a second in between.

**Guessed wrongly.** The first fix rested for 0.1 s for each million records, so expired objects kept their room for 6 s at 60 million. The rest is now fixed
(`expired_objects_are_swept_as_soon_among_many_records_as_among_few`). They still keep it until the scan reaches their disk. That was not timed at 60 million.
