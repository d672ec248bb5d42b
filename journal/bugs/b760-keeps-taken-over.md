# B760 and B761: saving a kept block again while its disk is away

**Found by** an independent tester (model-run), who read the code and then tried it on processes.

**How they showed.** Three nodes ran, and one was killed.

- B760: 30 blocks were kept for an hour, and then saved again with `ttl=1`. Ten were `SAVED`. Seconds later they missed, though their node was back.
- B761: a tenant had 40 blocks kept, which was its limit. Saves of the 13 hidden ones were `DECLINED`, with or without `keep`. So those prompts could not be cached until the disk returned or the keeps ended.

**Cause.** The new value took over the keep, but nothing looked at its time to live. And it was charged in full, with no credit for the value that it ended.
The simulator's oracle forgets a keep once its block is gone, and blames only evictions, so it could not see the first.

**Fix.** A put is declined if it would expire before both the keep and the old value. A put that takes no more of a limit than the objects that it ends is not held to that limit.
That alone still declined 13 of 13 next turns of packed conversations, since the old blocks and the new came as one longer run. So a run that does not fit is first cut where the old runs ended.
Lengthening the time to live was not built, as that is a promise too.

**What is left.** At the limit, a put is still declined if it is larger than the old value, or replaces only a part of a run.

**Tests.** `a_put_that_would_expire_first_does_not_replace_a_kept_block`, `a_tenant_at_its_limit_can_save_again_what_it_kept_on_a_disk_that_is_away` and
`kept_conversations_go_on_at_the_limit_while_a_node_is_away`.

**Why that stays.** A run is kept whole, so the rest of the old one still takes its room, and the new value needs more than the limit has. The choices are then those of [B1507](b1507-a-departed-keep-declines-saves.md):
end a confirmed keep, pass the limit, or decline. As there, the tenant's own plain pins could make way, and do not yet. `tests/known_bugs/room/part_of_a_kept_run_is_declined.py` shows both cases.
