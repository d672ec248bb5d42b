# B1504: a prompt starved behind smaller puts

**Found by** an independent test of the core (model-run).

**How it showed.** At a quota, a prefix waited for half of its timeout while hundreds of younger puts got room.

**Cause.** A chain waits until there is room for much of it. It held up younger puts only while it was parked, for 50 ms. They took the room each time that its client had to ask again.

**Fix.** It keeps its turn for 50 ms after each try, as a large put at a quota does.

**Test.** `a_prompt_keeps_its_turn_while_its_client_asks_again_and_not_once_that_has_gone`.

**Cost.** A client that gives up such a save holds up the line for up to 100 ms.
