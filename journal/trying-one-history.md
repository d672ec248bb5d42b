# Trying one id, one history

A model that wrote none of [the design](one-history.md) followed the manual on real processes, on one busy machine. So this entry has counts and no timings.
Each value spelt out its key and version, and each answer was checked against what its key could hold. Each scene ran once, unless its row says otherwise.

**No scene gave a wrong or old value outside the stated limits, lost an object, or crashed a process.** Two lesser bugs were fixed.

## What was promised, and what happened

| Promise | Scene | Result |
|---|---|---|
| The README works | Its example, and `kvkeep demo` | As printed, with no wrong byte in 1.68 GiB |
| `up` may be stopped at any moment | 12 stops in the first starts of eight clusters | All came up, and 160 of 160 keys hit after another restart |
| `init` may be interrupted or repeated | Three at once, two with `--succeeds`, and masters emptied again under a pending line | One id each time |
| Only the operator replaces a cluster | `init` on masters without their volumes, with the file and with none | Refused |
| Processes follow the file to a successor | Six successions under load and TLS, with `init`, nodes and a lender killed. One node had several disks, and two grew. It ran before and after the fix | No old value among 3,649 hits. It showed [B2340](bugs/b2340-a-moved-disk-mounts-before-its-id-is-stored.md) |
| They follow an id in the credentials too | A succession on a real file system, with `--from` | Nodes and workers moved, the quota was kept, and 20 of 20 old bodies left the files. It showed [B2341](bugs/b2341-status-shows-half-of-the-id.md) |
| A bad file changes nothing | CRLF with a BOM, rolled back, cut in four places, empty, missing, with no id, or with two lines | Every get hit |
| An unrelated or pending line stops a worker | Both, and a node and a lender that restarted on an unrelated or rolled-back file | `UNAVAILABLE`, and every key hit once the file was put right |
| A local cache serves only what the masters name | A moved and an unmoved worker shared one, with both clusters running and the same keys and sizes | The moved one read only new values. The other read old ones, which is the second limit |
| Changes of masters survive restarts | Four masters were added and four removed, with two or all killed just after each command began | Every command finished, and every key hit |
| One bad disk needs no operator | A witness's file was replaced as all masters restarted, at six offsets | 120 of 120 keys hit |
| A cluster rolls from 0.5.0 and back | Forward, back and forward in random orders, under load and TLS, with every server killed after each. Then `finish` and a succession | 1,806 hits and no loss. A worker of 0.5.0 got `UNAVAILABLE` from the successor |

## Where the manual misled

- The first try at the witnesses replaced a second one while the first roll call was still waiting out its lease. The seats had been filled again, so that looked safe.
  But a roll call needs most of the panel that it began with, and the earlier objects stayed hidden for good. That took two lost disks, and `status` named the way on. The manual now warns of it.
- A node that starts on a damaged cluster file exits, though it waits for a missing one. The manual now says so.

## The recorder

`record.py --mode strict --seed 2340 --seconds 180` ran before the two fixes. It checked 1,016,036 answers under 226 faults, and failed with four flags. None is a wrong value or a loss.

| Flags | Judgement |
|---|---|
| Three of `unavailable in one fault` | Commits lost their answers as large packets to the primary were dropped. The checker means to allow that, but looks for a wording that the client gave up in 69706210 |
| One `needless declined` | A tenant over its quota saved onto a prompt whose tail had just been evicted. If the block before went next, [that is documented](../docs/eviction.md#prompts-in-use). The record has no later read to prove it |

The checker was left as it was.

## Not tried

The chart, real power cuts, and pauses or partitions during a succession. A killed process loses no unsynced write, so only the node's tests and the simulator cover those.
