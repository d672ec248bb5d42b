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

**A fix that was undone.** All other tenants' keeps were taken off the excess for which a tenant's pins end. That spared the pins, but caused [B1940 and B1941](b1940-pins-hold-up-keeps-and-drains.md), which need no lender.
A right fix must know which keeps came off a lent disk, through failovers too.

**Test.** This part is open. In `tests/known_bugs/room/drained_keeps_end_anothers_pins.py` the keeps pass three quarters of the nodes, and end 87% of the other tenant's pins.
