# B1800 to B1808: what the fixes of B1310 and B1311 broke

**Found by** an independent test of those fixes (model-run). None took a fault, and none was released.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B1800 | A get from a slower node alone timed out, while gets from both nodes hit | Those got in through the fast node, and kept the slow one over its share for ever | A call takes along any older one that waits for one of its nodes |
| B1801 | Loads that were due within 300 ms never used a healthy peer. At a busy node 0 of 40 were whole, where 39 had been | The least time for a referral was measured to when the load is due | It is measured to the deadline again. A peer gets half of the time until the load is due, and at least 50 ms |
| B1802 | Four workers with one local cache loaded 5 of 20 shared objects in time, where they had loaded all | The shorter patience also ended the wait for another worker's fetch, so all fetched it again | Only the wait for the folder is shortened |
| B1807 | Small objects in large buffers were lost beside a long load | The load ended by what it found, but its reads were due by the buffers' sizes | No read is due after its load's end (`no_read_is_due_after_its_load_has_ended_…`, which failed first) |

**Tests.** `a_load_from_two_nodes_passes_no_older_one_that_waits_for_the_slower` and `a_load_that_is_soon_due_uses_a_peer_and_keeps_half_of_its_time_for_the_node`, which both failed first. B1802 has `a_load_that_is_soon_due_still_waits_for_a_neighbours_fetch`.

**Guessed wrongly.** B1310's script stopped setting its scene, since no peer was ever asked. That was taken for a right fix's effect, and the script was adapted. It was B1801.

## Four more

The same test found [B1803](b1803-a-located-load-is-lost-in-a-pause.md), [B1806](b1806-a-small-load-leaves-a-busy-folder.md), [B1808](b1808-two-slow-nodes-hold-every-turn.md) and this one.

- **B1805,** which is older. With 480 frozen readers of 16 MiB each, a healthy reader of the same tenant got 3 hits of 40. The node's scheduler is the likely cause.
