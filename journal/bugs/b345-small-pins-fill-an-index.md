# B345: small pins filled an index, and stopped every tenant's puts

**Found by** reading the fixes of pins, as a lead, and then shown on the real programs.

**How it showed.** One tenant pinned 291,840 objects of one byte on a disk of 6 GiB. With 19% of it in use, all further puts of any tenant were refused.

**Cause.** Pins were bounded by bytes and by the record limit, and not by index slots.

**Fix.** When an index is short, pins keep three quarters of the slots, as at the record limit: of a lent disk, of the nodes' disks together, and of the share of a tenant that is over it. A chain is not declined for the rest.

**Tests.** `small_pins_leave_a_quarter_of_an_index_to_others`, `small_pins_within_a_quota_take_no_other_tenants_slots`, `a_chain_is_saved_beside_pins_that_have_just_filled_the_index`,
`pins_may_fill_one_index_while_the_nodes_together_have_slots_for_them`.

**Cost.** The oldest small pins are lifted though their bytes are within the bound. The primary keeps one more count for each pair of disk and tenant.
