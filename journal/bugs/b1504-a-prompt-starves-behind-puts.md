# B1504: a prompt starved behind smaller puts

**Found by** an independent test of the core (model-run).

**How it showed.** At a quota, a prefix waited for half of its timeout while hundreds of younger puts got room.

**Cause.** A chain waits until there is room for much of it. It holds up younger puts only while it is parked, for 50 ms. They take the room each time that its client has to ask again.

**Tried and undone.** The chain kept its turn for 50 ms after each try. Its wait fell to 1.5 s or less. But in a build with that and other changes, puts at four times their best rate fell from 28,700 to 10,900 a second at a quota (B1620). Undoing it brought them back to 29,100.
By reading, an overloaded client often does not come back for its turn, and the whole line waits for it.
**Fix.** A chain that has waited half a second goes on block by block, as lone puts do. Each line lets one chain through at a time, and rests for 100 ms before the next, so few are half saved.
Nothing is held for such a chain while its client is away.

**Test.** `a_prompt_does_not_starve_behind_younger_puts_and_holds_none_up_once_it_has_gone`, which demands a block in every round once the chain has waited half a second,
and `no_younger_put_passes_a_prompt_that_waits_at_the_primary`. Until then younger puts may pass while its client is between tries, since forbidding that was B1620.

**Cost.** A line lets at most ten starved prompts through each second. Any more wait as before.
