# B762: a drain filled the nodes with kept objects

**Found by** an independent tester (model-run), who read the code and then tried it on processes.

**How it showed.** A worker kept 47 MiB on its lent disk, which was then drained to nodes of 23 MiB in all. They filled to 99% with kept objects, and none of another tenant's 41 saves succeeded.

**Cause.** Pins leave a quarter of the nodes in service to puts, because any excess is ended. Keeps are never ended, and a drain did not look at the bound.

**Fix.** Drains and repairs of kept objects wait once that bound is passed. All 41 saves then succeeded.
Stopping just short of the bound would let the keeps be extended, and so hold up the drain for ever.

**What is left.** The 32 copies under way may overshoot. No tenant's keeps on the nodes are granted or extended until the excess has ended.

**Test.** `a_drain_of_kept_blocks_leaves_room_for_puts`.

## Limits that the same test of `keep` met

The first two have since been fixed, as [B763](b763-scattered-pins-shut-out-large-puts.md) and [B764](b764-a-lenders-keeps.md).

| Tried | Seen |
|---|---|
| A kept 3 KB object after each 50 KB put, until keeps held 8% of a 64 MiB disk | Another tenant's puts of 1 MiB were saved. All 9 of 4 to 16 MiB were `DECLINED`, as every stretch held a keep |
| A worker that lends 8 MiB, beside 192 MiB of nodes | Its keeps were declined at 5.8 MiB, while `KEEP-LIMIT` showed 52 MiB. Its saves go to its own disk |
| `keep` with only the last buffer of a prompt that is over the limit | `DECLINED`, and yet its head filled the limit for the whole time |
| `--max-records` lowered below what is kept | Every put waits out its timeout. `status` was silent, and now says why |

In the last case a put is now refused at once, as `a_put_is_refused_at_once_while_keeps_fill_a_lowered_record_limit` shows.

The third still shows, in `tests/known_bugs/room/declined_keep_fills_the_limit.py`. Since 0.4.0 the docs promise that the blocks before the first declined one are kept, and
[B1110](b1110-a-declined-keep-kept-no-head.md) was a breach of that. A caller who wants all or nothing sends the same request, so telling the two apart takes a new option.
