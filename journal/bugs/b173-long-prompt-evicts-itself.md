# A prompt that nearly filled the cache evicted its own blocks

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** With two copies on nodes of 16 and 64 MiB, all 120 blocks were `SAVED` and 8 could be loaded. Likewise beside pins on a lent disk or in a quota.

**Cause.** The longest chain was reckoned from the sum of the capacities, though a host holds only one copy of a block and pinned room can't be had.

**Fix.** `grants/capacity.rs` reckons it by host, less the pins, and by index slots and the record limit too. The policy publishes what is pinned
after each turn. No host counts for more than the least of the largest ones that the copies need.

**Test.** `a_chain_keeps_its_head_where_pins_or_its_copies_leave_less_room_than_there_seems_to_be`.

**Cost.** With several copies beside one very large host, a chain is declined sooner than perfect placement would need: at 86 blocks of 128 in the script.

**What failed.** Declining a block once only its own chain is left to evict needs no reckoning. But blocks are granted out of order, and a client must
retry a declined block that later ones have passed, so saves waited until their deadline or lost their heads all the same.

## Saves that fit one by one, and not together

One took the other's last blocks as a last resort, and that save went on behind the gap. In a story, 87 blocks of a prompt were stored and 6 could be loaded. A script on real processes met only [B1726](b1726-a-quota-cuts-a-prompt-in-the-middle.md).
A block whose parent has been evicted while it waited is now declined, with the rest of its chain. That happens once, so a client that must fill a gap behind its later blocks is not kept waiting.
The test is `long_saves_that_do_not_fit_together_store_nothing_behind_a_gap`. Three stories required that no block of such saves be declined. They now allow that only behind a block which misses.

On real processes, two clients then saved 380 blocks each at once, into disks or a quota with room for under 600. In all 24 rounds every block was `SAVED`, one prompt loaded whole, and the other
kept its head. At most 6 of its 210 remaining blocks lay behind a gap, and none at a quota.
