# Checks that were loosened after they failed

A review of 0.4.0 (model-written) listed these as K37 to K45. [A second review](review-of-checks-and-arguments.md) checked this account, and finds parts of K42 to K45 still weaker.

## Restored

| | What the check had let through | Now |
|---|---|---|
| K37 | `--neighbour` made no forced recovery, since those reached [B1](bugs/b01-another-clusters-bytes.md) | It makes them. 950 seeds passed, and the last 800 had 269 recoveries |
| K39, K50 | The simulated drive capped each piece, which shortened the longest queues | There is no cap. What is still queued finishes when the faults stop. 300 seeds of `--racks` pass |
| K40 | A last put that pins kept out could stay `UNAVAILABLE` | A put of one byte must then be saved. None of 2,500 seeds with keeps and pins gets there |
| K41 | Racks were audited only after an upgrade | They are audited first, and the lost rack must return to service |
| K42 | A kept block could expire unnoticed | That fails the run, unless a master's steady clock has jumped since the keep was asked for. Without that exception, 1 of 400 seeds fails |
| K43 | No test had live pins that the last release had stored | The roll from 0.4.0 and back counts every pin and keep after each step. A fixture's pins would have lapsed |
| K45 | Many tests had an election timeout of 3 s | They use the default. Two tests of membership set a longer one, to hold an election open |

A master can't tell a jump of its steady clock from a pause. After a pause it must end a time to live, since a later hit would be a wrong answer.

## Left, since the product is right to do what they allow

| | The check allows | Why |
|---|---|---|
| K37, K38 | Any earlier key to miss once the masters have gone back in time | `recover` may rightly empty the cache. That it keeps the cache where it can is checked in the model of recovery, and on real processes |
| K38 | With `--evicting`, a miss of an object that is not kept | A client's history can't show why an object was evicted. The simulator, which sees the log, needs a cause for the eviction of a last copy |
| K40 | A disk to take a new id | Only if it was cloned, put back or miswritten, has lost its proof, or released a copy in lost history |
| K40 | A dead record to be evicted, a pin's link to be refused if it would close a ring, and a node to answer a deposed primary's request for a report | None of these changes what a client is told |
| K40 | A resting drive to hold up the audit | The audit waits for it, and then requires every hit |
| K40 | Copies to share a rack that the log named only after their grant | The primary could not know of it. The audit requires that they have been parted |
| K43 | In `parted.rs`, a client from before the split to answer `UNAVAILABLE` | It may have moved to the new cluster, and must then never go back |
| K43 | A miss for an LMCache server's first read of its note | That read is a real miss, and the count is exact |
| K45 | Reads to fail for one spell of 3 s | Only with the cause `Offline` or `Unreachable`, and a log line that shows a node falling silent |

`bench fleet` and B470's script use blocks that don't pack, as large blocks don't. The engines' harness counts a run's removed blocks, but no test counts objects after a removal.

## Changed since

- `check_beside` passes over a save whose writer asked to avoid a disk of the right rack. One seed failed because its writer had given up on the only node of the right rack.
- `with_one_node_of_four_down…` judges 200 chains, where it had 40, by the same bound of one half. With 40 the share ran from 49 to 55%, since one chain was 2%. With 200 it was 52.7 to 53.6% in 30 runs.
