# B9: pinned objects were evicted ahead of others

**Found by** independent tests (model-run) of the masters, with a recorder, and of the others' leads.

**How it showed.** After a rolling restart, a failover just after the call, a gap in the pinned prefix, or hot reads, a flood evicted pinned objects and kept unpinned ones.

**Cause.** A pin lived in the eviction policy. Snapshots read it from there on another thread, by a slot that might have moved, and increments held no later pin. `EXISTS` did
not wait for the log. Only the leading stored blocks of a save were pinned. A spare copy took its original's pin, and so used up the pins' share.

**Fix.** `Command::Pin` sets the pin in the record, for every key that a pinning save finds stored, and increments list those records. Such a key is answered `Later` until
the log has the pin (`primary/pinning.rs`). The policy pins as many copies as were asked for (`ranking/pins.rs`). At the record limit, pins have their usual bound.

**Tests.** `master/tests/stories/pins.rs`.

**Cost.** A save that pins a stored key takes one commit and one more round trip. A pin that had lapsed or been lifted holds again after a start, until it lapses or is lifted anew.
