# Checks that were loosened after they failed

A review of 0.4.0 (model-written) listed these as K37 to K45. [A second review](review-of-checks-and-arguments.md) found parts of K42 to K45 still weaker. Those are restored here, but for one list in K45.

## Restored

| | What the check had let through | Now |
|---|---|---|
| K37 | `--neighbour` made no forced recovery, since those reached [B1](bugs/b01-another-clusters-bytes.md) | It makes them. 950 seeds passed, and the last 800 had 269 recoveries |
| K39, K50 | The simulated drive capped each piece, which shortened the longest queues | There is no cap. What is still queued finishes when the faults stop. 300 seeds of `--racks` pass. So do 1,200 of `--racks --upgrades` from 4003400, which include K50's two, though the code has changed what those seeds do |
| K40 | A last put that pins kept out could stay `UNAVAILABLE` | A put of one byte must then be saved. None of 2,500 seeds with keeps and pins gets there |
| K41 | Racks were audited only after an upgrade | They are audited first, and the lost rack must return to service |
| K42 | A kept block could expire unnoticed | That fails the run. The one excuse is for a block of the brief life, if the masters' steady clocks have jumped by what was left of its keep. 600 seeds of `--keeps` pass, and 4 of them fail if the oracle is told a hundredth of each jump |
| K43 | In `parted.rs`, a client from before the split could answer `UNAVAILABLE` for any cause | It first reads the new cluster's values, which shows that it has moved. Its remove must then be `UNAVAILABLE`, and leave the key. In the test beside it, a client that has not moved must get `REMOVED` |
| K44 | The test of two namesakes excused the hits of any get that ended after 0.2 s | It sets the order of the answers. If the namesake is first, no get may hit. If it is frozen, none may hit for 0.2 s, which fails without that wait. If it wakes after 0.1 s, a new client must get no hit. That last scene is tried until it is seen, since load can make the answer late |
| K45 | `every_master_is_replaced…` had no new client after a removal | One must hit after each removal, and with each list of two old and three new masters |
| `check_beside` | A save that had avoided any disk of the right rack | It must have avoided them all. The test of racks requires the check in over 50 of its 400 seeds |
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
| K43 | A miss for an LMCache server's first read of its note | That read is a real miss, and the count is exact |
| K45 | Reads to fail for one spell of 3 s | Only with the cause `Offline` or `Unreachable`, and a log line that shows a node falling silent |

`bench fleet` and B470's script use blocks that don't pack, as large blocks don't. The engines' harness counts a run's removed blocks, but no test counts objects after a removal.

## Still weaker

`every_master_is_replaced…` expects `UNAVAILABLE` for a new client that lists three old and three new masters. That is the open [B165](bugs/b165-first-list-locked-out.md), and its script `old_and_new_masters_listed.py` demands the hit as an expected failure.
Several scripts of open bugs set a longer election timeout, so that no failover disturbs their scenes.

## Changed since

- `with_one_node_of_four_down…` judges 200 chains, where it had 40, by the same bound of one half. With 40 the share ran from 49 to 55%, since one chain was 2%. With 200 it was 52.7 to 53.6% in 30 runs.

## Changes that only their authors had checked

Another reader (a model) checked these, and ran what the table says.

| Change | Verdict |
|---|---|
| `Rig::with_stored_seats` | It is as strict, since no assertion changed. It leaves out one scene: a master that is killed before it has stored the witnesses, and is then recovered alone. The tests had met that only by chance, and `recover` rightly refuses there |
| B1786's script | It is right for what is left of the bug. It shows the outage, and its control does not. The deleted script passes too, with a lender and with `--rack`. But CI runs no controls, so only stories test the part that is fixed |
| B1802's folder in memory | It is as strict. With the short patience put back on the wait for a neighbour's fetch, the test fails because the node is asked too |
| B1802's scene that is set again | It is as strict about B1802. With the short patience put back, it failed in its first scene, since the load asked the node and did not fill the cache. It passed without. A load that wrongly took a live neighbour's claim, but only now and then, would now pass |
| B1967's test | It fails without the fix, and the four tests beside it pass |
