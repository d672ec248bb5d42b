# The simulator's failures before 0.4.0

## The problem

[Seven seeds](seeds-after-the-five-rules.md#with-keeps-encryption-and-upgrades) had failed and were untraced. Several stopped in a split, so nobody knew whether harm would have followed.
New sweeps found more. Seeds are `--turn-back` unless a mode is given. Those below 13000000 ran on the product's code of cce27b73, and the rest on that of 30dff8f9.

## The product's faults

| Seeds | Cause | Fixed |
|---|---|---|
| `--packed --keeps --encrypt` 10560496 | [B814](bugs/b814-twice-mended-log.md): a twice-damaged log lost what had mended it | Yes |
| 10000030, 11125904 | [B810 and B813](bugs/b810-returning-master-stuck-on-a-snapshot.md): a snapshot from before a recovery was sent for ever | Yes |
| `--racks --upgrades` 4000730, 10101126, 10101574, 10102766, 10103084, 10103822 | [B811](bugs/b811-cancelled-drain-hides-a-rack.md): a cancelled drain hid a rack | Yes |
| `--packed --keeps --encrypt` 10563400 | [B812](bugs/b812-best-log-on-a-learner.md): no election while a learner has the best log | No |
| Plain 13105197 and 13134874, `--packed --keeps --encrypt` 13302833 | [B815](bugs/b815-empty-master-takes-the-old-id.md): an empty master takes a given-up cluster's id | No |
| 13087194, which fails at cce27b73 too | The survivors restarted between a forced election and its promotion, and so forgot the marks that the disks had shown. A disk that had stored the recovery then raised `history_lost`. Gets miss until a second `recover`, which drops what was saved since the first | No, and it has no script |

## The split

In each of these the operator ran `recover` while the absent masters were running, which [no rule prevents](recover.md#what-no-rule-prevents). The oracle followed one log, and stopped.
It now judges both sides (`oracle/split.rs`), and each of these runs passes to its end.

| Seeds | What the trace shows | What the oracle now requires |
|---|---|---|
| 4000411, 10041982, 10074080, 10075315, and with `--upgrades` 10520522, 10523071, 10523483, 10523655 | The absent masters commit entries before they hear of the recovery. In 4000411 that is one barrier, 19 ms before its master stands down | They agree among themselves, and commit nothing once they have heard |
| 4004433, 10054406, 10075043, `--packed --keeps --encrypt` 4004609 | Both sides reach one epoch. One grants on a disk, and the other on its clone | Generations rise, unless both the promotion and the file differ |
| 10076565 | The absent masters locate an object that the recovered side had dropped with its cache. No client had removed it | A call whose client they answered may miss, and gives no value that was removed before the split |
| `--upgrades` 11000563 | **A removed value returned.** See below | One file of a witness vouched for the removal, and the recovery heard another that lacked it |

In 11000563 the only witness is cloned at 3.35 s. At 4.60 s the absent masters mount the clone, which witnesses a removal in epoch 8. At 4.86 s the original, whose mark is of epoch 4,
stores the lone master's recovery. The clone is destroyed 18 ms later. At 5.38 s the lone master serves the removed value. The lone master and the original got just what they would have got if the others had died before 4.60 s, with that removal
unconfirmed. So a majority of the witnesses fences the other side only while no copy of one runs there.

9000547 no longer fails at cce27b73, since its run has changed. Its description fits the first row, and it was not traced again.

## False alarms

| Seeds | Cause | Correction |
|---|---|---|
| `--racks --upgrades` 4003543, 4004557 | A simulated drive's queue outlasted the audit | Queued I/O ends when the faults do. Both pass with that alone. The cap on a piece's size is gone |
| 10010868 | A disk that the log had never known raised `history_lost` after `recover`, and gets missed, as the manual says | Misses are allowed during an alarm, if a disk without the recovery has shown a mark that it does not forgive |
| 10028783 | A clock jumped during a failing trial read, so the drive rested for 20 times the jump | The audit waits that much longer |
| Plain 10228075, and 11198598 | Pins filled the last disk, while destroyed disks were within their lease and counted toward the bound | The put is made again after that lease, with no such excuse |
| 11158635 | The only disk answered its first fence too late for the oracle to learn the first cluster | It learns that from the answers too |
| `--racks --upgrades` 13200289 | The writer asked to avoid every disk of the second rack, so both copies went to the first | None yet. The oracle does not see what a writer avoids |
| 13034377 | The roomy disk had reported, and was still not open 0.4 s after the start. A put that was out of patience evicted | None yet. The oracle counts a reported disk as open |

The racks are audited before the upgrade again. The lost rack now returns, and must get back into service.

## The counts

| Build | Mode | Failed |
|---|---|---|
| cce27b73, seeds from 10000000 | Plain | 1 of 80,000 |
| | `--turn-back` | 9 of 80,000 |
| | `--racks --upgrades` | 5 of 4,000 |
| | `--packed --keeps --encrypt` | 2 of 6,000 |
| | `--turn-back --upgrades` | 4 of 6,000 |
| | `--pins`, `--emptied`, and `--turn-back --packed --keeps` | 0 of 6,000 each |
| The same product with the split's oracle, from 11000000 | `--turn-back` | 3 of 100,000 |
| | `--turn-back --upgrades` | 1 of 10,000 |
| With the four fixes, from 12000000 | `--turn-back` | 0 of 60,000 |
| | `--turn-back --upgrades` | 0 of 10,000 |
| 30dff8f9 with the simulator of 288f8ece, from 13000000 | Plain | 2 of 100,000, both B815 |
| | `--turn-back` | 2 of 100,000: 13034377 and 13087194 |
| | `--racks --upgrades` | 1 of 4,000: 13200289 |
| | `--packed --keeps --encrypt` | 1 of 4,000: B815 |
| | `--pins`, and `--emptied` | 0 of 2,000 each |

None of the last build's failures was a wrong value, but each run stops at its first. That build lacks a later change to the client's loads.
