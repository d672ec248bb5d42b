# B1980 and B1981: a copy that is outside its chain takes its object with it

Open. **Found by** an independent test of the core (model-run).

**How they showed.**

- B1980: a prompt's head had two copies and its later blocks one. The head was evicted under a save that built on it, 12 times of 12.
- B1981: after a drain or a long reboot, up to 70 of about 250 stored blocks of two-copy prompts lay behind a gap.

**Cause.** The policy links first copies to each other, and second copies likewise. A copy with no counterpart after it looks like the end of a chain, and so does one that a repair or a drain has made.
Its eviction takes the whole object.

**Fix.** None was built. These were weighed by reading:

| Way | Why not |
|---|---|
| Judge a victim by what follows all of its copies | The policy does not know which slots are one object. That is a new link for each record |
| Refuse such a victim when it is offered | The policy would offer it again at once, and searches that find nothing caused the [collapse](../room.md) under overload |
| Evict that copy alone | The object would stay a copy short |

**Tests.** `save_loses_a_head_of_two_copies.py` and `copies_lose_their_chain.py` in `tests/known_bugs/room`.
