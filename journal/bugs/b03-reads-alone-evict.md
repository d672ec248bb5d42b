# Reads alone evicted saved objects

**Found by.** Independent tests of the nodes, of stress and with a recorder of requests (all model-run).

**How it showed.** With a tenant at 96% of its quota, or a cluster at its record limit, 10 s of hot reads and no put lost over
half of the objects.

**Cause.** A spare copy was admitted up to the whole quota, while eviction starts at 31/32 of it. So each spare evicted an object,
which made room for the next. Nothing checked the record limit.

**Fix.** One gate admits every copy between nodes. A spare must stay short of the line at which a disk, an index, a quota or the
record limit starts to evict. Objects are evicted only for the copies that puts asked for, which the catalog counts apart, and
spares are dropped first.

**Tests.** `spares_stop_short_of_a_limit_and_are_the_first_to_go_there`, `a_full_disk_gives_up_its_spares_before_any_object`, and
with real processes `hot_reads_near_a_quota_make_spares_and_evict_nothing`.

**Cost.** A cache or a quota that is full gets no spares, so its hot objects stay on their disks. A new primary drops its
predecessor's spares. A tenant's use in `status` leaves spares out.

**Left, or guessed wrongly.** Most of the scripts that showed it wait for spares above the line, which are no longer made. The first and the last of those tests take their place.
A review (model-run) took the gate out, and every test passed, since the spares were dropped as fast as they were made. The first test now counts them, and fails at 2,081 for 17.
