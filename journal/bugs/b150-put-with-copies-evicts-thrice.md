# A large put with copies evicts over twice its size

**Found by.** An independent test of the core (model-run), as a lead. **Open.**

**How it shows.** On full disks of 16 KB objects with three copies, a put of 6 MB with three copies evicts over twice its size. With one copy each it
evicts less than its size, and so does a put that fits in the headroom.

**Cause.** Each of its copies needs unbroken room on its own disk, and so evicts whole windows there. Every object in a window goes with all of its
copies, and the three disks hold mostly different objects. So it evicts up to its size for each copy. The room that this frees on other disks is scattered,
and goes to later puts.

**Proposal, not built.** Take only the copy that lies in the window, and let the put's commit pay for its repair, as for a lent disk's evicted copy.
That gives up the rule that a victim goes whole, and leaves objects short of a copy if the put then fails.

**Test.** `tests/known_bugs/disks/put_with_copies_evicts_thrice.py`.
