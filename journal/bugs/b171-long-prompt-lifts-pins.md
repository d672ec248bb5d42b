# A long prompt lifted another tenant's pins

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** Pins held a fifth of four nodes, all on the first. After prompts as large as the cache, 34 of 90 were left.

**Cause.** A put that found no victims held each disk to its own quarter of pins, as a last resort. A long prompt got there because it counted
on pinned room ([B173](b173-long-prompt-evicts-itself.md)). So did any put whose first eight disks were full of pins.

**Fix.** No last resort lifts a pin: only its bound does. Disks that are mostly pinned don't count among the eight that a put tries.

**Tests.** `a_long_chain_lifts_no_pins_that_lie_on_few_of_the_nodes`, `puts_pass_over_any_number_of_disks_that_are_full_of_pins`.

**Cost.** A put that needs a host which is full of pins, as one with a copy for every host does, is refused until they lapse or are removed.
