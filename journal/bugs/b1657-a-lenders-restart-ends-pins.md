# B1657: a lender's restart ended pins

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A lender had one copy of each of 280 pins, and was away for 15 s. When it returned, its disk was emptied and 121 pins ended.

**Cause.** The stand-ins on the nodes were kept in place of its copies, and then passed the nodes' limit.

**Fix.** A pinned object of several copies keeps its lent one, and the surplus goes from the nodes.

**Test.** `a_lender_that_returns_takes_back_its_copies_of_pins_and_none_ends`.

**Cost.** None.

**What is left.** By reading, a lent disk that is drained or forgotten can still bring keeps past that limit. A later change of drives may then end another tenant's pins for them.
