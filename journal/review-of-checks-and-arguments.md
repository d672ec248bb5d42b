# A review of the changed checks, and of the arguments that no fix exists

An independent review (model-written) reached these verdicts by reading. It ran nothing, so it confirms no count of seeds or runs, and no rule below has been tried.

## Checks and tests

K42 to K45 and `check_beside` have [since been tightened](loosened-checks.md).

| Check | Verdict |
|---|---|
| K37, K41 | Both are restored. The entry does not answer the part of K37 in which the oracle follows only one log. |
| K38 | The allowances are right, but "needs a cause for each" says too much. A copy that is not the last needs none. After any quota, drain, `forget` or damage, only room to spare makes an eviction fail. |
| K39, K50 | The cap is gone, but every queue is cut when the faults stop. K50 showed with `--racks --upgrades`, and the entry cites only `--racks`. |
| K40 | The last put is stricter, and the other allowances are right. The entry omits two: a new id if the file released a copy in lost history, and a dead record that a swapped file has lost. |
| K42 | It is stricter, but the exception is wider than its reason. Any master's jump, which is at most 20 s, excuses the expiry of a kept block that had an hour to live. It should excuse only the time jumped. |
| K43 | The roll and LMCache's count are exact. `parted.rs` is **still weaker**, since it accepts `UNAVAILABLE` for any cause and never shows that the client had moved. |
| K44 | **The entry leaves it out.** The headline's test is as strict. The test of two namesakes is **still weaker**: it excuses the hits of any get that ends after 0.2 s, however early the rival answered. |
| K45 | The claims are true of the Rust tests. Five scripts of known bugs still set 3 s. The entry omits `every_master_is_replaced…`, which stays weaker while B165 is open. |
| `check_beside` | It is **weaker than it need be**. It skips a save that avoided any disk in any rack. It should skip only one that avoided every disk of the right rack. No test requires the check to be reached. It has since been narrowed to a save that avoided some disk of that rack. |
| 200 chains | It is as strict. The bound is the same, and a true share below one half now fails more surely. |
| `a_tenant_that_a_recovery_gave_up…` | It is as strict, since only the setup changed. |
| `a_recovery_that_an_election_overtakes…` | It is as strict about objects, but now accepts a refused order. In that race `kvkeep recover` seems to retry until its timeout and then fail, though the recovery is done. |
| `stored_runs_and_encrypted_bodies_open…` | It is **weaker**, since the product now asks for more. A backup beside disks of 0.4.0 needs `--masters-are-current`, even if they are the originals. B1756 records that cost. |
| `an_original_that_returns…` | It is right for B1765. It counts at once, so it would miss a late drop, but the story beside it waits a minute. |
| `unpack`, `forge_stamp`, `backups.rs`, K2's script | They are as strict. K2's script drops a check only with `--minority`, which CI does not pass. |
| B1012's script | It shows another scene now, so no script has the new cluster that answers late. It is marked `sometimes`, and can't fail a run. |

## Arguments that no fix exists

| Bug | Verdict |
|---|---|
| B24, K7, K15 | The arguments hold. K7's holds only for a new client, as it says. |
| B490, K49 | They hold so long as `recover` must keep the cache. K49 could be narrowed: while an absent master stays a member, a witness at a new address could count as a copy. |
| B1012 | It holds if the two clusters never meet. It does not cover old masters that have been greeted. They could store that and tell new processes, without standing down. |
| B1758 | **It is refuted** by its own way out. To demand `init` of nameless masters breaks scripts, which is a cost and no worse bug. |
| B163 | **It is refuted.** Let `init` wait for a node, and name the first witnesses in the cluster's first entry. An earlier snapshot is then an empty folder, and no plain restart needs an operator. |
| B76 | **It is refuted.** Save only from a pass during which no other thread ran, which the CPU clocks already show. That costs misses in busy programs. An audit hook would also see the script's write to `__class__`. |
| K18 | **It is refuted.** Let the server write only into a buffer that is never given to the weights, and let the engine copy from there. That costs a copy and some memory. |
| B481 | Its entry names a fix itself, so it is open and not beyond repair. |
| K9 | **It is refuted for its own script,** which writes through `.data` between two steps. A checksum of each block at its step's end would see that. It holds for a write within a step. |
| B19 | **It is refuted for its own script.** Run the trial of two lengths with each operation raised to 32 bits, where the script's 0.16% is far above rounding. It holds for kernels that have no such form. |
| K2 | **It is refuted for the earlier objects.** A mark could carry the position of the last removal, replacement or purge, which tells the pair apart. A removal that only snapshotted witnesses saw would then raise no alarm, but that is K7. It holds for the later objects. |
| B1715 | **It is refuted for a trial that says so.** A `restore --trial` could announce itself, and real processes would ignore it. A cluster could also announce its ancestors' ids, which tells a distant successor from a namesake. |
| B165 | It holds only for a client that knows no more than the name. If a list could carry the whole id, one serving master of that id that was never restored or recovered would be enough. |
| The cases in `docs/limits.md` | Three are stated with no argument: a master that is recovered from a drive snapshot, a second `init`, and newer folders that are put back after `resume`. Three more don't belong under that heading, since a rule exists: the snapshot from before the first node, another thread's edit, and the damaged clone. |

## A second review

Another independent review (model-written) read the later changes. It ran only B28's script, as the table says.

| Test | Verdict |
|---|---|
| K42, `check_beside` | Both are stricter. Each new excuse lies within the old one, and a test now requires `check_beside` to be reached. |
| K43, K45 | Both are stricter. The client is shown to have moved, or not to have, and each case has one right answer. K45 still expects `UNAVAILABLE` for the longest list (B165). |
| K44 | It is stricter, and excuses no hit by the clock. A slow machine can satisfy its wait of 0.2 s by itself, and its third scene needs only one good try. |
| `a_change_of_masters…`, `a_waiting_add…`, `a_purge_ends_a_lenders_alarm…` | They are as strict, since only their setups changed. |
| `test_asyncio_calls…`, `a_lender_frozen…`, `host_pool`, `test_a_nan_is_seen…` | They assert what they did. |
| The scripts of K9 and B19 | They show narrower scenes, and each old scene is now a test. |
| `test_a_nan_that_later_layers_have_clipped…` | It shows its fix only on the oldest vLLM. On later ones it expects a hit, since no NaN is left. |

The earlier testers' scripts that could no longer set their scenes were adapted outside the repo.

| Scripts | Verdict |
|---|---|
| B163, B490, B1301, B1315, the dashboard's, the shrunk group's, and the rig's `init` | They are as strict. B1315's limit follows the present default. |
| B1's namesakes | The check is the same, but the first cluster's nodes are stopped and so never meet the second. |
| B1003's empty start, B14 | The check is the same, but a sleep replaces the wait for the fault. They would pass if it never came. |
| B1303's pinned heads | It is **weaker**. It lets pins be refused, and does not show that the tenant is over its share. The simulator's `Shortage::Records` has that scene. |
| B1013, K49, B28 | They pass because a command is refused, and accept any refusal. So they show nothing about what follows the operator's next step. B28's was run with `--nodes-lost`. That made a second cluster, as docs/recover.md says, and both sides served. |
| K11, the spares at the record limit, the drain's budget | The checks are the same. The first two no longer require their trigger, even in K11's control, since the fixes prevent it. |
| The pruned video, chunked attention | They are as strict, since their controls still require a hit or a save. |
| Routed experts, embeddings | They are **weaker**. Nothing in them requires a hit, so a cache that always misses would pass. |

| Argument | Verdict |
|---|---|
| B2009 | **It is refuted for its own script.** The two histories differ where `init` is run. It could leave the cluster's id beside the operator's credentials, or in a ConfigMap, and a second `init` could then demand `--succeeds`. It holds for a caller that keeps nothing. |
| B2010 | **It is refuted for its own script,** whose client runs throughout. The entry itself says that a new id at `resume` would protect that client. It holds for a new client. |
| B2012 | It holds, since two commands that each may be true can't be told from false ones. It could be narrowed. `masters remove` is routine and claims nothing about nodes, so it could refuse while most witnesses are silent. |
