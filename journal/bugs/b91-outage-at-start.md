# B91: a short outage of part of a volume, at a start, erased half of the disk's objects

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** One leg of a striped volume answered 2 s late, as at a boot. 7,872 of 16,000 objects missed for good, and `status` listed no problem.

**Cause.** Blocks of the index that failed for 0.3 s counted as damage. The node cleared their slots, and the masters dropped the records that the report lacked.

**Fix.** The rule of B12. The node leaves those slots alone, with the other parts of their entries, and says that its report is partial. The masters hide what it lacks.
When a block can be read, the node takes in its entries and reports afresh. A block is written afresh only once the primary says that no record needs it.
A disk now opens however much of its index is away.

**Test.** `entries_that_a_start_cannot_read_are_left_alone_and_return`, `what_an_unread_index_may_name_is_unavailable_and_no_miss`, and a new fault in the simulator.
`an_unreadable_sector_costs_only_the_entries_in_its_block` and `an_index_that_cannot_be_read_at_all_is_not_taken_for_an_empty_one` follow the new rule.

**Cost.** Until those entries are read, replaced or evicted, the disk does not grow, since that would destroy them.

**Went wrong.** The eraser would have zeroed those objects as free space. The first version made it wait, so one bad sector held up every purge. Its order now names the ranges to
spare (`a_purge_of_another_tenant_spares_the_ranges_of_unreadable_copies`). The primary reads that disk's records once to find them.
