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
