# Pins were lifted though they held under a quarter of the nodes' disks

**Found by.** An independent test of the core (model-run). It named the record limit as a lead.

**How it showed.** A tenant pinned 15% of the nodes' disks, mostly on one. Another pinned a fifth of a disk that it lent, and 104 of the
first's 190 objects were evicted.

**Cause.** Each disk is held to its own quarter only once all together pass theirs. That sum counted the pins on lent disks, against the
nodes' room alone. At the record limit, the few disks that were drawn were held to their quarter regardless.

**Fix.** The sum leaves out lent disks, and the record limit goes by it too, unless nothing else is left to evict.

**Test.** `pins_on_a_lent_disk_do_not_count_against_those_on_the_nodes`,
`the_record_limit_lifts_no_pin_while_the_nodes_together_have_room_for_them`.

**Cost.** Evicting from a disk that holds more than its share of pins adds up those of the lent disks.

**Left, or guessed wrongly.** By reading, a departed node's disk counts as room until it is forgotten, so pins may hold more than a quarter
of the rest. Leaving dormant disks out would let a reboot lift pins.
