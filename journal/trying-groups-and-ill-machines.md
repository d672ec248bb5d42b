# Trying groups and ill machines

An independent test (model-run) of 0497785b, on real processes. **It found no wrong answer and no loss,** and one cause of misses, [B2720](bugs/b2720-a-choice-ends-at-an-older-copy.md).
The builds were debug ones, and the machine's load average was 100 to 280 on 32 cores. So every run had `--busy-machine`, and no time here is a measurement.

## Groups

`tests/recorder/groups.py` did have workers whose lists differed and changed, and its checker did catch planted faults. But its three groups all existed from the start, and it only rewrote lines in the workers' files.

| Promise | Checked before | Now |
|---|---|---|
| Each promise holds within a group, and a load stays in one | Yes. Every value spells out its group | The same |
| A remove reaches every listed group, and no other | Yes | The same |
| A group is added or retired under load, by one command | No command was run | Two are added, and a middle one is retired, while faults strike |
| A retired group returns only empty | No | Its successor takes the same nodes and disks, while workers' files lag |
| A damaged file changes nothing | No | Running workers get files that are empty, cut short or reversed |
| A purge reaches every group, or is refused | Only with the whole list | Also with the oldest worker's file |
| A keep through `target` goes to the source's group | No. The load used `source` | It uses `target` |

Each run now also plants a purge that missed a group and a successor with old values, and the checker caught both every time. Both are planted in the record. No build with a real fault was tried.

| Seed | Answers | Faults | Blocks that gets and loads hit | Choices in calm that missed the last turn | Keeps through another group | Violations |
|---|---|---|---|---|---|---|
| 2720 | 431,991 | 49 | 222,934 | 0 of 245 | 10 | 0 |
| 2724 | 390,914 | 59 | 211,315 | 0 of 257 | 11 | 0 |
| 2726 | 319,131 | 51 | 174,073 | 0 of 247 | 6 | 0 |

The recorder does not check quotas' shares, TLS or partitions with several groups, or that a damaged file is logged. No command failed, so none was run again.

### A conversation whose group is frozen

A script that was not kept grew 40 conversations through three clients and four groups, and compared every byte. Twice in each run it froze the group with most conversations for three turns.
No byte was wrong. A remove and a purge failed during each freeze, and afterwards both emptied every group.

| Turns that loaded less than a running group had | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| At first, of 200 | 0 | 0 | 4 |
| During a freeze, of 240 | 0 | 0 | 2 |
| After a thaw, of 400 | 4 | 2 | 16 |

After a thaw that was 0.1 to 0.7% of the blocks. The third run printed each case. Nineteen were B2720. In the other three, a client took a system prompt for a new conversation.

## Ill machines

The recorder's faults mostly ended before the health rules could act, so it has gained `starve`, `unreachable`, `stop` and `cut_card`. They are in no schedule, so the old seeds draw what they did.

```sh
python record.py --seed 2722 --only "starve node,unreachable node,starve master,stop node" --set '{"one_primary": false, "node_args": "--announce-stop 10s"}'
python record.py --seed 2723 --seconds 90 --only "cut_card node,cut_card master,cut_card node,cut_card worker" --set '{"one_primary": false, "cards": 2}'
```

| Run | Answers | Blocks that gets and loads hit | What the checker flagged |
|---|---|---|---|
| 2722, each of the four faults twice | 548,681 | 122,237 | One load that gave up after 92 ms under a starved primary. Two faults of the checker, below |
| 2725, each once | 405,062 | 99,098 | Two saves at a quota that ran out their 5 s under a starved primary. A handover with no fault |
| 2723, eight cut links | 456,950 | 118,178 | One load that gave up after 142 ms when the primary's link was cut. Two handovers with no fault |
| Strict, 2721, with three racks | 430,337 | 97,307 | A node died of SIGHUP while it was frozen |
| The same again, in a session of its own | 402,542 | 91,752 | Nothing |

- `status` showed `disk_slow`, `disk_unreachable` and `master_slow` during those faults.
- **A starved primary gave up its role in only one trial of three,** after about a second. The other two kept it for the whole 12 s. One came 80 s after a handover, so the rule that blames the load for ten minutes would explain it.
  The other had only just become the primary. The standbys were short of CPU too, so this needs an idle machine.
- The handovers with no fault were of primaries that said that they kept stalling. Two came 10 s apart.
- The primary changed during both cuts of a master's link, though its other link worked. Whether an idle machine would avoid that is not known.
- The SIGHUP's sender was not found. Only that node died, and neither kvkeep nor the recorder sends the signal. Nothing was lost.
- No object had all of its copies in one rack, among 5,886 in the four runs with racks.

### Two rules of the checker were out of date

| Rule | What was wrong | Now |
|---|---|---|
| `one rack` | With one rack away, a prompt had to be all there or all away. But extra copies may serve its head, and eight blocks of twelve hit whichever rack was away | With only one rack up at a time, some rack must serve all of it. Extras that complete a split prompt still hide the split |
| `needless declined` | It flagged a save whose parent had outlived its `ttl` by 0.8 s | That save may be declined |

The new `one rack` passed 16 prompts in run 2725. The self-test has a good and a bad case for each change.
