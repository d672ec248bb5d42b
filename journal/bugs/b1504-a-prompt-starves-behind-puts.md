# B1504: a prompt starved behind smaller puts

Open. **Found by** an independent test of the core (model-run).

**How it showed.** At a quota, a prefix waited for half of its timeout while hundreds of younger puts got room.

**Cause.** A chain waits until there is room for much of it. It holds up younger puts only while it is parked, for 50 ms. They take the room each time that its client has to ask again.

**Tried and undone.** The chain kept its turn for 50 ms after each try. Its wait fell to 1.5 s or less. But in a build with that and other changes, puts at four times their best rate fell from 28,700 to 10,900 a second at a quota (B1620). Undoing it brought them back to 29,100.
By reading, an overloaded client often does not come back for its turn, and the whole line waits for it. Giving a turn only to a chain that has asked many times has not been tried.

**Test.** `a_prompt_keeps_its_turn_while_its_client_asks_again_and_not_once_that_has_gone`, which is expected to fail.
