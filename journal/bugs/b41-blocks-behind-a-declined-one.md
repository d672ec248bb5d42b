# Blocks behind a declined one were stored

**Found by.** An independent test with a recorder of requests (model-run).

**How it showed.** On slow links, over a quarter of the saves had a block `SAVED` behind one that was `DECLINED`, where no load could reach it.

**Cause.** Each block was committed as soon as it was written, though an earlier one could still be given up.

**Fix.** A block of a chain is committed only once those before it are written, and a decline takes the written ones behind it too. They don't wait for a block that
waits for room, since they may hold that room. Such a block is then never given up for lack of time on the nodes.

**Tests.** `a_written_block_is_not_stored_behind_one_that_is_then_declined`, `a_block_that_waited_for_room_while_later_ones_were_stored_is_not_given_up`,
`a_block_starts_over_though_those_that_wait_for_it_fill_the_window`.

**Cost.** Behind a slow write, later blocks hold their room longer and are readable later. If the save times out they are not stored.

**On a full cache.** The primary could itself decline a block that had waited for room while later ones were stored. The recorder showed that 100 times in two runs.
The client now asks again for such a block, and one of those seeds ran clean (`a_block_that_later_ones_have_passed_asks_again_if_the_primary_declines_it`). So that save may take until its deadline,
and each try counts in `declined`.
