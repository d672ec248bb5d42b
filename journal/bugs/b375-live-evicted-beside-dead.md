# B375: puts evict live objects while dead ones wait to be swept

**Found by** an independent test of the core (model-run).

**How it shows.** Nine tenths of three disks held one tenant's objects. Puts of 160 MB that followed its purge at once evicted 247 to 1,140 of another tenant's 3,000 objects, and the disks ended 23% full.
The same happens if many objects expire while the masters are off, and puts wait for their return. Puts that come after the sweep evict nothing.

**Cause.** A dead record takes room until a sweep drops it, one disk at a time and 4,096 records to a round of the log. Meanwhile the disks count as full, and the policy's victims may be live. The loss is bounded by what puts store until then.

**Weighed, and not built.**

- Making puts wait for the sweep. A purge scans every disk that its tenant may have used, so in a full cache the purge of a tenant with one object would stop every tenant's puts for a scan of all records.
- Counting dead bytes as room that is being freed. The catalog does not know a disk's dead bytes until the scan has reached it.

**Fix.** Only the disk that wants to evict waits, for its own sweep, which goes next ([room](../room.md)).

**Tests.** `purged_records_go_before_live_ones_however_slow_the_sweep`, `expired_records_go_before_live_ones_however_slow_the_sweep`.

**Guessed wrongly.** A disk first counted as swept through the second in which its sweep ended. A scan that had been held up for five seconds then let 16 live objects go.
