# A repair took back the room that a put had freed in its quota

**Found by.** An independent test of the core (model-run).

**How it showed.** A tenant at its quota had its two-copy objects on lent disks. Five puts of five timed out, while 595 copies were evicted and made again.

**Cause.** The quota evicts a lent copy alone, and [B145](b145-evicted-lent-copy-not-repaired.md)'s fix repaired it into any room up to the quota, even room that a put had claimed.

**Fix.** The repair of an evicted copy leaves a sixteenth of the quota, which covers the small puts that may wait at once. No repair takes a large put's claim.

**Test.** `no_repair_takes_the_room_that_a_put_has_freed_in_its_quota`.

**Cost.** At a quota, such objects stay a copy short.

**Left as it is.** A lender's puts can still open a sixteenth of the quota, if each is about a 32nd of it. Repairs then fill that, and later puts evict them again. On real processes 104 such puts led to 43 repairs.
Those ended with the puts, every put was `SAVED`, and 18 objects were kept, against 13 in a run with no repair. With objects a ninth of that size, repairs ended once the quota was full.
