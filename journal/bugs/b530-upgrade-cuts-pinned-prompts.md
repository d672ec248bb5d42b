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

**What is left.** An unpinned head whose links are in no log is pinned only by its prompt's next load or save. A restart of 6b3d1a5 lost those heads
too (0 of 8 prompts loaded), which was [B450](b450-pinned-prompts-lose-their-heads.md).

**Test.** `stored_pinned_prompts_keep_their_heads`, on files that 6b3d1a5 wrote.

A snapshot of that version is the same whether or not an unpinned block led to a pinned one, so no rule can find the head. The changelog's steps for that upgrade say to load such prompts once.
`tests/known_bugs/room/upgrade_loses_a_pinned_prompts_head.py` shows it on files that 6b3d1a5 wrote: 9 of 15 blocks load after a flood.
