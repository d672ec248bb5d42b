# B530: the upgrade from 6b3d1a5 cut pinned prompts

**Found by** an independent test of the logged pins (model-run), before any release had them.

**How it showed.** Three masters were upgraded, and a flood followed. Each figure is of one run, with prompts of 20 blocks.

| Scene | 6b3d1a5, restarted | Upgraded, before the fix |
|---|---|---|
| Only the last block was saved with `pin`, and the saves are in the log | 8 of 8 prompts load | 0 of 8 |
| Pins take twice their bound, and are in every master's snapshot | 803 blocks can be reached | 86, of 795 that are pinned |

**Cause.** The first primary pinned what the old files marked, with no chains and with equal ends. So no head was pinned for its tail's sake, though
6b3d1a5 promised that and found the links again in its log. And a bound that was passed ended pins in the order of their keys' digests.

**Fix.** The first primary covers each old pin as a read would, along the links that the policy has from the log, and ends no pin until then.
A snapshot has no links, so old pins' ends follow the order of their saves, and the latest end first.

**Heads that only a snapshot holds.** A snapshot of that version is the same whether or not an unpinned block led to a pinned one, so no rule can find the head. After a flood, 9 of such a prompt's 15 blocks loaded.
So the first primary also pins the objects that the tenant saved before such a pin, nearest first, and all 15 load. They take at most half of the room that is left for pins, so that new pins and keeps still fit.
Like any pin, each ends after 30 minutes without a read.

A pin that only the primary's policy knew would have kept these out of `status`, but would not have outlasted a failover.

**What is left.** At most 32,768 objects are pinned so, since they are logged at once. A head that is further from its pin than that, or that does not fit, is pinned only by its prompt's next load or save.

**Tests.** `stored_pinned_prompts_keep_their_heads` and `a_prompt_whose_last_block_is_pinned_in_an_old_snapshot_outlasts_a_flood`, on files that 6b3d1a5 wrote.
