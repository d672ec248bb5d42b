# Leads that nobody has followed

Independent tests of 0.5.0 (model-run) saw each of these once, or found it by reading. None has a script. [The engines' leads](engine-leads.md) are apart.

| Part | Lead |
|---|---|
| Masters | After a restore, two new nodes and a drain, a late disk's second `recover` still emptied the cache (K2) |
| Clients | With the primary and one standby both cut off, some calls ran out their 5 s (K19) |
| | A prefix waits only 50 ms for a standby that answers "later", which may explain one short `match_prefix` |
| Keeps | A departed lender's unreadable pins filled its tenant's limit. In a full cache, a kept copy on a departed lender is made again only as puts arrive |
| | Two kept prompts were once `UNAVAILABLE` just after a node thawed. By reading, a node's spare may be dropped just behind a keep that counted on it |
| Copied disks | A sound duplicate can be dropped in favour of a damaged one |
| vLLM | One hit of Qwen3-Next with an FP8 cache gave other tokens, which may be rounding or [B2110](bugs/b2110-a-state-under-a-later-position.md). Two hits of an AWQ model differed just after a NaN |
| vLLM on a GPU | Two leads, on a hidden NaN and on a hybrid's smaller blocks, were [closed by refusal](engines-contract.md#hidden-nans). Neither has been seen on a GPU |
| Kubernetes | By reading, `helm upgrade` may roll a master, a node and a witness at once |
| Commands | `forget` of a moved disk's old id counts objects that are not lost. Under `history_lost`, `purge` blames the witnesses, `forget` takes a disk whose node is running, and `status` names a lender's tenant by its hash |
| transformers | `device_map="cpu"`, and turning gradient checkpointing on and off, change the keys. That costs only misses |

## Earlier sightings

| | Tried again |
|---|---|
| K53, a save declined for no known reason | In 2.0 million answers, each declined save that was printed named an offline block |
| K54, a load that gave up on a block after 50 ms | Not tried |
| K55, a get of 110,000 keys that ran out of time | One of 90,000 keys took 10 to 12 s with a node down |
| K56, a save that waited 5 s at a quota | On a slow link none took over 0.91 s |
| A drained disk held 26 blocks again after its node restarted | It adopts its old copies while the new ones are away, and then drains again. Nothing is lost: `a_drained_disk_serves_its_old_copies_only_while_the_new_ones_are_away` |

## After groups, extra copies and ranged reads

The last checks of 4b646b59 were two runs of the recorder, with 1.5 million answers under 248 faults, and 1,200 new seeds of the simulator. None gave a wrong value or lost an object.

| Check | Lead |
|---|---|
| `record.py --mode strict --seed 2402` | One object of 3,317 had both of its copies in one rack, after 18 s of calm. It may be an extra copy, which `admit_extra` may put in the same rack. It did not recur in [four more runs](trying-groups-and-ill-machines.md) |
| `a_group_in_which_a_voter_was_replaced_opens_whole` | It failed once in 30 runs on a busy machine, at the first get after `resume`. The test can't tell a miss from `UNAVAILABLE` |
| A starved primary | In two trials of three it kept its role for the whole 12 s, [each time soon after another handover](trying-groups-and-ill-machines.md#ill-machines) |

## After the operator's features and the tuning

| Where | Lead |
|---|---|
| Two nodes of two disks, with one disk stalled | Its neighbour took extra copies and none of 60 puts, in two runs of five. By inference the copies used up its turns. The test now runs without extras |
| A reload of a node's disks | By reading, a new size for an open disk is ignored, and the log still reports success |
| A chain that was saved in its writer's zone | One load was short, in one run of 14 at a load average of 170. It printed no cause |
| `lmcache_hit_rate` | It failed once at a load average of 350, and passed twice at 100 |
| The simulator's check that a pin has a cause | No broken guard shows that it can fail |
