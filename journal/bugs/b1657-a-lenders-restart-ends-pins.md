# B1657: a lender's restart ended pins

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A lender had one copy of each of 280 pins, and was away for 15 s. When it returned, its disk was emptied and 121 pins ended.

**Cause.** The stand-ins on the nodes were kept in place of its copies, and then passed the nodes' limit.

**Fix.** A pinned object of several copies keeps its lent one, and the surplus goes from the nodes.

**Test.** `a_lender_that_returns_takes_back_its_copies_of_pins_and_none_ends`.

**Cost.** None.

## Drained keeps ended another tenant's pins

**How it showed.** In a story, a lent disk's keeps were drained past the nodes' limit. A node then joined and was forgotten, and all 100 of another tenant's pinned objects were lost to a flood.

**Cause.** The primary remembered who had caused an excess only until the limit next had room. After that, the excess fell on whoever had pins that could be ended.

**Fix.** Other tenants' keeps are taken off the excess for which a tenant's pins end, under both bounds on the nodes, unless a put could not otherwise fit. That needs no memory, and replaces the figure that a new primary guessed.
Where quotas count on lent disks, a tenant that is over its part of the nodes also gives up its pins first. No test shows that order.

**Test.** `keeps_that_are_drained_off_a_lent_disk_never_end_another_tenants_pins`.

**Cost.** After nodes are forgotten, pins and keeps together can stay over a quarter of the rest until the keeps end. Nothing new is granted or extended meanwhile.
