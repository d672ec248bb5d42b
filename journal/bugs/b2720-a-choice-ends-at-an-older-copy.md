# B2720: a choice ends at an older copy of a conversation

**Open. Found by** [an independent test of groups](../trying-groups-and-ill-machines.md) (model-run).

**How it shows.** A conversation goes on in another group while its own is frozen. After the thaw, a choice names the old group, and the turns since then are computed again.
They are saved there, so the other copy is now the older one. A client with another guess then names that, and the conversation can go back and forth for several turns. It costs only misses.

**Cause.** `Guess::settle` ends a choice when one of the two likely groups has half of the prompt. An older copy has that too, and the group with the last turn is not asked.

**Considered.** Asking every group for some minutes after one was silent would cover a freeze, but not a client that never saw it, or an ordinary move. Requiring more than half would cost probes on every long turn. Neither was built.

**Test.** `tests/known_bugs/room/a_choice_ends_at_an_older_copy.py` is expected to fail. With an older copy, 18 and 19 of its 24 choices missed the last turn, and without one none did.
