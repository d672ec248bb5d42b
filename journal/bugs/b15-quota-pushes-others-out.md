# A tenant within its quota evicted another's objects

**Found by.** Independent tests of tenants and of stress (model-run).

**How it showed.** Small objects within a quota filled an index or the record limit, and all of another tenant's objects went.
Large puts among small objects took a tenth of them, with a sixth of the disks free. After two million pairs of disk and tenant,
quotas stopped evicting.

**Cause.** A quota counted only bytes, and when slots, records or unbroken room ran short the victims were anybody's. The policy
never reused the queue of a pair that had emptied.

**Fix.** A quota stands for the same share of slots and records, and the tenant furthest over its share gives them up. While the
disks have room, a large put clears no other tenant's objects if either has a quota. Empty queues are reused. At the record limit,
pins keep a quarter of the disks, and of what is used only when nothing else is left.

**Tests.** `small_objects_within_a_quota_take_no_other_tenants_slots_or_records`,
`a_large_put_within_a_quota_clears_no_other_tenants_objects_from_a_disk_with_room`,
`tenants_that_have_come_and_gone_use_up_no_queues`, `pins_that_hold_little_of_the_disks_outlast_a_flood_at_the_record_limit`.

**Cost.** A large put is `DECLINED` if every stretch of the disk holds a protected object, since nothing moves objects within a
disk.

**Later.** Past two million pairs that all held objects, further ones were out of their tenants' reach, since an entry has 21 bits for its queue. The table now keeps larger
numbers in a map (`a_quota_finds_its_victims_among_millions_of_pairs_of_disk_and_tenant`). Widening every entry was tried first, but 4 more bytes would pass the 128 that a record is allowed.
