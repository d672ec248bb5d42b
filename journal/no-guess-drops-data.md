# No guess drops data

**Chosen:** a guess may decide what an operator is shown, and nothing else. Records go only on an operator's word or after the
retention, a holder is dead only if it is silent or its file's lock is taken, and time moves on only as most clocks agree.

## A disk that was only away

0.2.0 forgot a dormant disk once a new one came up at its host and path. A drive that failed to mount behind a bind mount, or two
containers with one host name, lost every object that way. The rule had been patched once already, by marking the mount point. That was
the wrong lesson: the rule existed only to stop an alert, and so never needed to drop anything.

| Option | Outcome |
|---|---|
| A better sign that the drive is gone, such as its file system's UUID | Not built. An unplugged drive and a wiped one look the same from the machine |
| A flag that declares a disk ephemeral | Not built. The default would still alert, and a wrong flag would drop data |
| **Keep the records, and stop alerting** | A disk is *departed* if it was lent, if another serves at its host and path, or after an hour. That is derived in `status`, and is not in the log |

It has two costs. A wiped disk's keys are `UNAVAILABLE` and not `MISS` until they are saved again. And departed disks count against the
limit of 65,536 for a week, so lenders now have a limit of their own. A fleet whose 6,000 workers each lend a new file more than five times
a week reaches it, and needs a shorter `--retention`. Forgetting a dormant disk that holds no record would be safe, and is not built.

The same guess was in takeovers. A new primary took the holder for dead if the newcomer had its address, or its host and path, and a
container made from a copy of the volume has all three. Always waiting for silence would cost 0.9 s whenever a node restarts during a
failover. But there is a proof: the newcomer holds the lock of the same inode under the same running kernel. A digest of that is half of
the instance id, which the log already had, so no format changed.

## One wrong clock

The log's clock followed the primary's wall clock and never went back. On real processes, a master that was an hour fast led for a
moment, and 10 of 10 objects with half an hour to live were gone.

| Option | Outcome |
|---|---|
| Monotonic clocks only | Not built. A cluster that was off for a week would serve week-old objects |
| Follow the median of the masters' wall clocks | Not built. With one master down and another slow, objects are stamped by the slow clock, and expire early when the third returns |
| **Count on the monotonic clock, and log how far the wall clocks lead it** | Wall clocks measure only the time without a primary. The log gets the latest that it may be, and a promotion uses the earliest |

Errors now fall on the late side: up to about 4 s for each outage of every master, and the clocks' difference if only two were running. A
monotonic clock leaves out a laptop's sleep, so the driver adds that from `CLOCK_BOOTTIME`. Only a story tests that, not a real suspend.

The retention had half a guard: a seventh of it had to pass under the present primary. It now runs on the same time. A sole master
must wait out the whole retention itself.

A sole master that restarted with a fast clock still expired objects early, so it now takes a second clock from the nodes. Each sends its
own before it mounts, and nothing is served or saved before a mount, so no wait was added. Of several it uses the nearest to its own: a median
would let one tenant's lenders move the time. On one machine all clocks are the same one, and a jump while the master is down passes for downtime.

## A miss that no master confirmed

When every copy that a load knew of was gone, it asked the masters again. If its deadline came first it said `MISS`, though the object had
only been drained to another node. Only a lookup's answer can now make a miss.

## Why the tools missed them

| Fault | Gap | Now |
|---|---|---|
| The forgotten disk | No disk ever came back after another had served at its path, and the oracle excused every forgetting | Both tools take a disk away for over a lease. The simulator excuses only an operator's forgetting |
| The clock | The oracle ended an object's life whenever the log said so, the checker excused any miss with a time to live, and no such time was over 3 s | Some objects must outlast the run under one wrong clock (`ClocksAgree`). The checker wants the time to have passed |
| The miss | The oracle excused a miss if any copy of the object had ever been dropped | Only damage excuses one |

Each excuse was a copy of what the code did, and not of what the docs promised.

The stricter oracle was not enough for the miss. With that bug put back, 1,500 ordinary seeds still passed. A plan with roomy disks, no removes, frequent
drains and one master that gets cut off catches it at its fourth seed (`MissNeedsLookup`).

The chaos tool's new fault found another bug in its first run. A copy was repaired onto a second disk of the absent disk's host. When that one
returned, the two counted as enough copies but as only one host, so a drain of the third never ended.
