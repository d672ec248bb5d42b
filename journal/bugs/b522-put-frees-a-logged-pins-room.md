# B522: a put frees the room of a pin that is in the log

**Open. Found by** the simulator: `--pins`, seed 703034, in which pins hold 1,761,280 bytes and may hold 1,520,640. No release has it.

**How it shows.** Pins pass their bound by about one object. By the code, the primary then ends the oldest to make up for it, though a new pin should displace none.

**Cause.** A stored object's pin is in the log and not yet applied, so only its promise holds its room. A put of the same key is granted, as one is just after a failover.
`cover_one` releases the promise, finds that the new object does not fit, and promises nothing. Other pins take the room, and then the first pin is applied.

**A part of a fix.** The seed passes if the earlier promise is put back. That has no test yet, and is not in. By reading, a put that does fit has the same fault:
`changed` releases its promise when the earlier object's pin is applied. Promises are kept by key, and these two need one each.
