# B1302: one long pinned prompt stalled every master

**Found by** an independent test of stress (model-run).

**How it showed.** One save of 60,000 unpacked blocks with `pin` held each master's core for up to 10 s at a time, and caused dozens of elections.

**Cause.** To rule out a ring, applying a pin walked to its chain's head whenever a pinned block already followed it. Blocks commit out of order, so a save cost the square of its length.
The search for pins that are past a bound also walked a whole chain for each pin, in each round.

**Fix.** The catalog keeps each tree of pins as an Euler tour, which answers the same question in logarithmic time. The search takes a fixed number of steps in a round, and goes on from there in the next.

| Other ways | Why not |
|---|---|
| Bound the walk | Old entries would apply differently, so it needs a new level. A long chain would also lose links, and then its head before its tail |
| Sort each commit | It hides the usual case only. Saving the middle of a chain again still walks |
| Remember each pin's head | Any cut makes that stale, and a tenant can cut at will |

**Tests.** `a_very_long_chain_that_is_pinned_out_of_order_is_linked_and_closes_no_ring`, and `a_bound_ends_a_long_chain_from_its_tail_and_spares_one_that_lies_elsewhere`, which did not end within 100 s before the fix.
The fuzzer pins long chains in any order.

**Cost.** By arithmetic, 60 bytes and a hash table's slack for each pin in a chain, and twice that for a run. No format changed.
