# B522: a put frees the room of a pin that is in the log

**Found by** the simulator: `--pins`, seed 703034, in which pins hold 1,761,280 bytes and may hold 1,520,640. No release has it.

**How it shows.** Pins pass their bound by about one object. By the code, the primary then ends the oldest to make up for it, though a new pin should displace none.

**Cause.** A stored object's pin is in the log and not yet applied, so only its promise holds its room. A put of the same key is granted, as one is just after a failover.
`cover_one` releases the promise, finds that the new object does not fit, and promises nothing. Other pins take the room, and then the first pin is applied.

A put that does fit had the same fault, since its promise was released when the earlier object's pin was applied.

**Fix.** A pin in the log holds its own room until its barrier passes, apart from any promise to a put of its key. The first idea, to put the earlier promise back, passed the seed and missed the second case.

**Test.** `a_pin_in_the_log_and_a_put_of_its_key_each_keep_their_room` has both cases, and needs no seed.
