# B640: a held location outlived the removal of a packed block

**Found by** an independent audit (model-run). No release has it.

**How it showed.** After `locate`, `remove` and a new `put`, `read_into` of the old location gave the removed bytes for as long as the rest of the run lived. A lone key gave `MISS`.

**Cause.** A read of a location relied on the node to let go of a removed object. Nodes never hear that one block of a run is dead.

**Fix.** A lookup says whether the run has several blocks, and a location keeps that. Reading such a location looks its key up first, as a client with a local cache already did.

**Cost.** One more round trip for `read_into` of a packed block. Gets and loads are unchanged.

**Test.** `one_block_is_removed_and_replaced_alone_and_stays_so_through_a_restart`.
