# Review of the tests that 0.6.0 changed

Model-written, by a reviewer who wrote none of the changes. It compares the tests of 0.5.0 (4de68609) with those of 0.6.0, and leaves out the engines'.
A row with numbers was run, on both releases where it gives both. The other rows were only read.
The tests of `recover`, which went with that command, and the rewritten tests of binding, backups, two clusters and Kubernetes were checked mostly by their names and their authors' lists.

## What the changes show about the product

None of them hid a wrong answer or the loss of a kept object. They show these costs:

- **A large put on full disks costs more objects.** With three copies, a put of 400 blocks evicts 752 objects, where 0.5.0 lost 296 and left others short of a copy.
- **Eviction can overshoot.** Four rival saves under a limit of 120 records end with 71 and 89 objects in two seeds of 20. With the hold off (`Guard::RecentGoLast`) every seed has 105 or more. The cause was not traced further.
- **`status` understates the room on uneven hosts.** It shows 150 and 133 blocks where 200 were saved with no eviction.
- **A small disk evicts for the reserve, in up to half of itself, though that covers almost none of the need.** The fuzzer shows it on a disk of 64 KiB beside two of 8 TiB.
- **Damage ends a keep, though the record stays.** So an object whose clone was damaged is not protected until its sound original returns.

## Verdicts

| Test | Verdict | Evidence, and what was done |
|---|---|---|
| Fuzzer: evictions for the reserve | Was wider than the rule. Narrowed | It excused a small disk at any fill once the pins outgrew it. The disk must now be over half full. No seed of 8,000 breaks that |
| Fuzzer: an evicted follower | Rightly changed | Its parent must have been evicted too, and kept blocks are still checked |
| Fuzzer: a restart that lacks its witnesses | Rightly changed | 13 seeds of 1,000 end there, and each must be told to make a new cluster |
| Fuzzer: commits within their reservations | Unchanged, and now wrong past CI's 1,000 seeds | Seeds 3476 and 5348 fail, since a commit behind an evicted block is now refused. Both pass with that refusal off. The judge needs to learn the rule |
| Oracle: `has_lost_history` became `is_blind` | Stricter | The excuses end with the new cluster, where they lasted to the end of the run. Those for splits and late disks are gone, and giving up a cluster needs a cause |
| Oracle: damaged copies owe no keep, pin or successor | As strict | 0.5.0 dropped the record, which ended the same promises. A copy is called damaged only with cause |
| Simulator: the counts of paths | Rightly changed | No seed or number of seeds fell. `emptied_masters…` no longer counts runs that are left without an order, which `masters_that_boot_without_their_volumes…` covers with a guard |
| `deliver_mangled` | Stricter | It has the same 60 seeds and 20 more |
| `saves_that_together_pass_the_record_limit…` | Stricter on what loads, and **weaker** on the count | On 0.5.0 a mean of 22 of the 120 objects could be loaded, and none in nine seeds. Now all can. Each seed had no floor, and now needs 60. The old floor of 100 fails in two seeds |
| `a_rack_that_returns_empty…` | The old bound held by chance | Ten fills give 10 to 13 on both releases. Each must now be 9 to 13, beside the mean |
| `a_large_put_takes_only_the_objects…` | **Weaker**, by the design | The bound went from 400 objects to 800, and none may be short of a copy. See above |
| `a_prompt_that_is_too_large_for_its_rack…` | Rightly changed | Only its filler changed. The old one saves in steps twice what fits, and is now declined |
| `full_disks_stay_full…` | **Weaker**, by the reserve. Tightened | Disks were 96.0% full, and are 89.5%. The floor had fallen from 90% to 81%, and is now 86% |
| `objects_whose_lent_copy_was_evicted…` | Was weaker. Restored | It requires exactly one problem again |
| `kept_copies_past_the_reserve…` | Was weaker, in ways not listed. Restored | It had lost its check that a later reboot evicts nothing, and let all but one unkept object be repaired |
| The stories that use `on_one_host` or `leave_copies_short`, and those of K57 | Rightly changed | They keep their assertions, or now require whole objects |
| `a_lent_disk_stops_no_extension…` | Rightly changed | B1946 and B1743 conflict. It asserts both tenants' exact parts |
| B2014's story | Was weak. Tightened | It passed if `status` showed no room at all. Now the room shown has a floor, and 94% of what fits at best must be saved |
| B2095's stories | Stricter than the script | Five of six fail without `ReserveForKeeps`. The sixth asserts that nothing is reserved |
| B1980's stories | Stricter than the script | Both fail without `CopiesShareLinks` |
| `a_large_put_among_small_holes…` | **Weaker** in time | A read has 60 s, where it had 5. A miss or an eviction still fails it. The answer that first failed it was not kept, so its cause is not proven |
| `an_empty_node_among_full_ones…` | Another scene, as strict | Its author saw it fail without the rule. With short calls it no longer covers the burst that a node gets before its load is known |
| `a_location_held_across_eviction…`, `chaos race` | As strict | Only the traffic that forces the reuse changed |
| Known bugs: five tries, and controls | Stricter for bugs | Controls were not run at all before. One now passes on any try of five |
| K21's script, B1805's control | As strict for the bug | Both bugs are open, and each script must still show its own |
| `stored_pins_outlast_a_flood` | Rightly changed | B530's fix pins possible heads, up to half of the bound |
| Seats, vouching, lost history, swapped files, chaos and the recorder | Rightly changed | Hits became misses or refusals where the rules of one history say so. The checks that no old value returns remain |
| Recoveries of 0.5.0 during a roll | **Weaker** | The code that follows one remains, and no test in CI runs it against a real recovery |
| The model's two widest searches | New, and narrowed for CI | Their budget went from three faults to two |

One change came later, and another model read it: the fuzzer's judge excuses a refused commit if the log evicted its parent within a minute and does not hold it now. That is the documented rule, and no wider.

## After extra copies, groups and ranged reads

Model-written, by a second reviewer who wrote none of the changes. It covers every existing test, oracle and checker that was changed or deleted from 149f4df8 to 4b646b59, the engines' included.
Nothing was built for it. The runs used a debug build of 882b286c on a busy machine. A row that names no run was only read.

**No change hid a wrong answer or a loss. One loss was found beside them, which no test covered: a large put evicted objects and left the extras.**
Four nodes of 96 MiB were 76% full of 2,901 objects of 100 KB, with no quota. A third of them were read, and 30 MB was then saved.

| Read first | The puts | Extras before and after | Objects lost |
|---|---|---|---|
| No | 3 of 10 MB | None | 0 |
| Yes | 30 of 1 MB | 19.0%, 15.6% | 0 |
| Yes | 3 of 10 MB | 19.0%, 19.0% | **166 and 175**, in two runs |

By reading, a put of over 64 times the disk's mean object goes straight to evicting whole windows, and that path dropped no extras first.
[Another test](trying-large-blocks-and-extras.md) found the same. 906f36f2 drops them first and adds a story. The runs above were not repeated on it.

### The tests that turned extras off

Their scenes need an object that lies on one disk. To see whether the flag hides anything, a copy of each test program was patched to say `--extra-copies=9`, and was run once.

| Tests | With extras on | Verdict |
|---|---|---|
| `node_disks`, `failing_disks`, `lost_history` and the two of quarantine | 34 of 41 pass. Six fail where they expect the objects of a lost disk to be unreadable, and some are hits. In the seventh, a put that should replace a hidden object finds it cached | Rightly changed. With extras on, their checks for hits could also pass for the wrong reason |
| `formats`, through `open_stored` | Every body reads whole. One test then fails where it compares the records with those that were stored, which a new extra would upset | Rightly changed |
| Python's `test_a_frozen_node_costs_only_its_own_keys` | Not run | Rightly changed. It expects that node's keys to be `UNAVAILABLE` |

The seven stop before their checks that no old value returns, so a script made that check on real processes. All 90 objects on two nodes had extras. Then 60 were removed and 30 of those put again.
One disk returned after being dormant, as an older copy, or after being forgotten, with a new primary. In all six runs no old value came back, even with the other node killed, and no untouched object was lost.
CI checks this in the simulator's 240 seeds with extras, and has no such scripted scene on real processes.

### Verdicts

| Test | Verdict | Why |
|---|---|---|
| `hot::an_object_that_saturates_its_node…` | Was weaker. Restored [below](#after-key-spaces-renewals-and-several-addresses) | Any object of its size got an extra at its first read, so it would have passed with no relief at all |
| The stories that use `take_back_extras`, B1744's included | Rightly changed | Nodes no longer report unread copies, so a quota takes the room. Most assert exact counts, and that the original stays. `a_spare_goes_to_another_rack…` has only an upper bound |
| `slow_link::extras` | Was weaker. Restored [below](#after-key-spaces-renewals-and-several-addresses) | It showed that a successor knows the extras and keeps them, and no longer that it drops them |
| `what_is_seldom_read…`, `a_shared_head_is_copied_again…` | Rightly changed | An object no longer moves, and a third copy stays until its room is wanted. Both assert exact counts |
| `a_full_disk_gives_up_its_spares…` | As strict | 300 objects and 60 extras meet room for 320, and nothing may be evicted |
| `a_tenants_shared_heads_take_no_other_tenants_room` | Same check, **weaker** scene | It needs 250 copies to have been made, where it needed them to be held. `past_the_headroom_they_outlast_no_other_tenants_object` has a guard for the rule |
| `full_disks_stay_full…` | Rightly changed | Extras could already pass a quota by an eighth. This load had made none. Both bounds are checked |
| The deleted stories of spares at the first level, and of a node's unread copies | Their scenes are gone, but for one | No story now shows what becomes of the unlogged spares of 0.5.0, in a cluster that began with 0.4.0 |
| Simulator: `a_shared_head_is_copied…` | **Weaker.** Tightened [below](#after-key-spaces-renewals-and-several-addresses) | It counted runs that found a head and logged any extra, which need not be that head's. The stories in `racks` check the copy and its rack |
| Oracle: a follower of an evicted block | **Wider**, with cause. Narrowed [below](#after-key-spaces-renewals-and-several-addresses) | It excuses whatever the log has pinned, since a save pins the blocks before a pinned one. It took the log's word for that, so a needless pin would excuse its block |
| Oracle: a streaming load is one call | Rightly changed | It applies only to streams, for one second, and not after the client's own remove. `HeldStreams` shows that it can fail |
| Simulator: steps, peers, and writes in parts | Stricter | They add a late round, chunks from another range, and parts. No seed or count was lowered |
| Recorder: `needless declined` | **Wider**, with cause | A tenant that may evict is excused if the decline says that the block before is gone. The checker does not verify that. The simulator's steps do |
| Recorder in CI | New | `--busy-machine` also allows needless declines and `UNAVAILABLE` in calm. So that stage checks safety, and not availability |
| Recorder: groups, and the planted keep | Rightly changed | `CLEARED` counts as a remove and `UNLISTED` does not, and the self-test covers both. The new excuses apply only to the load of groups |
| `released_keys.txt` | Rightly recorded | The digests of a key and a chain are unchanged. vLLM's parts have new keys, so old and new layouts can't meet. By reading, SGLang's change only for pools that are split by head. The changelog names both. The test did not read `vllm/tier/`, and now does |
| vLLM's counts, times `PARTS` | As strict | They are still exact. The model of the fault tests keeps its objects' size |
| vLLM's conversation in one rack | Was weaker. Restored [below](#after-key-spaces-renewals-and-several-addresses) | A block that was put in the wrong rack passed if its extra was in the right one |
| vLLM's two ranks, lookups of a prefix, and fleet | As strict or stricter | The old scene needs `share_across_tp=False`. One lookup is allowed where 21 were |
| Skips under SGLang 0.5 | No change under 1.0 | CI runs no 0.5, as the manual says. Three skipped tests guard against wrong windows, which need `experimental` there |
| `a_fast_node_earns_more_lanes…` | **Weaker** | It turns ranges off. By its author's run, the default gives 14 lanes for 11, and no story checks that |
| `a_tail_waits_at_the_client…` | Rightly changed | Nodes may keep a read 600 ms longer. The stories of when a load ends are unchanged |
| A slow disk's late reads | **Weaker** in time, by the design | The problem may take 32 s to clear, where the old test allowed 9. It also checks the share of puts |
| A lagging standby's queue, and an encrypted prefix's names | Stricter | The first watches for 60 s and not 5. The second checks the new `sizes` |
| A doubled line in a cluster file | Rightly changed | Two groups are now valid, and one id twice is still refused |
| The scripts of B2302 and B470, now stories | As strict | Both were run again: the idle tenant kept 270 of 270 objects, and the late save was `DECLINED` |
| The scripts of B1805, B1932, B2100 and B2151, now stories | Narrower | The stories test each rule of the fix, and not the whole scene. Their authors ran the scripts on the fixes. Every script of an open bug is still run |
| The handshake's fuzzer | Stricter | Too few inputs were accepted: 97 for a floor of 100. The floor stays. Each input is still tried as it is, and now also with its lengths repaired, and either counts |
| The engines' sums of a dump | As strict | They count each object once, so that an extra adds nothing. The count of keeps is still exact |
| B2500's script | As strict | It only ran an ignored story, which CI now runs with the same seeds and limit |
| The released messages | Stricter | It only gains lines, for what 0.5.0 added |
| The RAM cache's folder, the mock peer, `next_release`, rigs and renames | As strict | Their assertions are unchanged |

**One unchanged test failed once in 30 runs.** In `a_group_in_which_a_voter_was_replaced_opens_whole`, the first get after `resume` did not give its value. The test can't tell a miss from `UNAVAILABLE`, and the cause was not traced.

## After key spaces, renewals and several addresses

Model-written, by a third reviewer who wrote none of the changes. It covers every existing test, oracle and checker that was changed or deleted from 2b41c8b5 to 490ef38d. **All were only read.**
None hides a wrong answer or a loss. No test was deleted, and no seed or count of seeds was lowered.

| Check that was called weaker above | Verdict | Why |
|---|---|---|
| `hot::an_object_that_saturates_its_node…` | Restored | Its object is under the 64 KiB that earn an extra by being read. A second one is read too, and must get none |
| The successor's extras, in `slow_link` | Restored | The successor must now drop exactly 13 of 20 extras, and no original |
| vLLM's conversation in one rack | Restored | It has its first assertion again, with extras off |
| Simulator: `a_shared_head_is_copied…` | Tighter, and still **weaker** than at first | The extra must now be the head's. But relief can make that one too, and its rack is not checked |
| Oracle: the cause of a pin | Tighter, and **loose** | A pin needs a protected block somewhere behind it. But neighbours in any call count as a chain, even in a get or a remove, and most plans' keys are consecutive numbers. So nearly every key below a protected one has a cause. No guard shows that the check can fail |

| Test | Verdict | Why |
|---|---|---|
| `a_frozen_group_is_awaited_once…`, `a_group_that_stays_slow…` | **Weaker** in time, by the design | The first wait is 300 ms, where it was 50, and each wait is still bounded as closely. The slow group now takes 400 ms. One that always takes 80, as it did, is now awaited by every choice that is not settled, and no story has that scene |
| `a_few_keys_give_the_choice…` | Rightly changed | It is still exact, among the groups that have answered. Each case has a fresh client, and `conversations` covers one with a memory by counting lost turns |
| `a_conversations_next_turn…` | **Weaker**, by the design | A client's first choice may ask twice. A probe may have 54 keys, where it had exactly 52. The choice is still exact |
| `a_primary_whose_own_link…` | Slightly **weaker** | It lost its one negative check, with the function that it called. No test shows `could_elect_another` to be false. A needless step down would cost time, and no data |
| `the_share_follows_what_the_space_would_hit` | Rightly changed | The rule changed, and both sides of it are asserted |
| The story of a prompt's extras, in e0e51808 | Same check, **weaker** scene | It needs 200 extras to be left and 100 replaced, where it needed 250 left of 600 made. The bound on gaps is unchanged |
| Recorder: `needless declined` | **Wider** with cause, and narrower too | A decline is excused if a remove may have been the last call on its parent. Only the first declined block's note now counts. The self-test has one good record and two bad ones for that |
| Recorder: the same, after a `ttl` | **Wider**, with cause | The parent's last save must be a whole `ttl` old. The self-test has a good and a bad record |
| Recorder: `one rack` | Rightly changed, with a gap | One rack alone must now serve all of a prompt. Extras that complete a split prompt hide the split |
| Recorder: groups that are added and retired | Stricter | It runs the real commands, and plants two more faults. No purge need reach the retired group, from when its command begins |
| `as_root_a_stalled_disk_costs_only_its_own_keys…` | Same checks, **weaker** scene | It failed in two runs of five, and extras were then turned off. With them, a healthy disk took copies and none of 60 puts. That is how the default still behaves, and no test bounds it |
| The roll from 0.5.0, and LMCache's `finish` | Stricter, and as strict | The first gains a client that renews and a purge. The second still requires exactly one completion |
| Oracle: purges and retired values | As strict | A tenant's purge is judged as before. A key space's goes by what each put was given, and not by ids |
| Simulator: `walls` and `partial_faults` | Stricter | They gain three scenes with guards. Two more, for extras beside an idle tenant and for a crowd's announcements, were added and dropped again. So those two rules have no oracle |
| `hit_rate.py`, and the test of retiring a group | Stricter | The first skips only key spaces with no workers, which were not listed before, and now checks bytes. The second also checks a rerun |
| `test_released_keys` | Stricter | It gains the tier's two lines, and no other line changed |
| The causes of misses, the page's columns, `far_bytes`, the longer greeting, and new fields in fixtures | As strict | Each expects the new field, and keeps its assertions |

The same review read the new code that could lose data. It found that [a batch of LMCache's could mix key spaces](bugs/b2672-lmcache-batch-under-one-key-space.md), which no test covered.
