# Bugs: decisions that were not in the log

Each of these let a master decide something by itself that the next master could decide otherwise. The guard named with a
bug turns it back on in the simulator, whose tests require that some seed then fails.

## An expired value came back

Each master compared a record's expiry with its own wall clock. A fast master said `MISS` to a remove and logged nothing, and
its successor served the value. The simulator had skewed clocks, but its oracle excused every object with a time to live.

| Option | Outcome |
|---|---|
| Log a removal before any miss by expiry | Not built. A lookup would wait for the log, and standbys could give no such miss |
| Count time only on each primary's monotonic clock | Not built. A cluster that was off for a week would serve week-old objects |
| **A clock in the log** | One small entry a second, while any object has a time to live. Expiry is then a function of the catalog |

The logged clock never goes back. After a fast primary the next one runs on from the logged value, or every new object would be
born expired. The oracle now ends an object's life at the entry that expires it, and excuses nothing (`LoggedClock`).

A first version logged the clock only once an expiring record existed. A primary whose clock had jumped then gave an expiry 33 s
beyond the logged clock, and died. The clock is now logged before the grant.

## A purge died with its primary

The purge was a list of scans in the primary's memory, and erased nothing. Neither test tool ever purged.

| Option | Outcome |
|---|---|
| Give the tenant a new number, and orphan the old | Not built. Commands name records by tenant id, and so do the eviction queues |
| A purge count in each record | Not built. It needs bytes in every record and snapshot row |
| **A bound on extent generations** | The primary lifts every disk's counter to one value, and logs it. A copy below it is dead. Grants from before the purge can't commit, so no copy escapes |

The index does not say whose bytes lie in free space, and evicted objects lie there. So each disk zeroes all of it, in steps that
share its ordinary flushes. The catalog records which disks have, so a new primary or a returning disk carries on.

## `recover` brought values back

A stale master and a node that had stopped with it knew nothing of later removals. Nodes learn of history by heartbeat, so no node
can prove that nothing was lost. A recovery that may have lost history now forgets every disk (`RecoveryForgets`).

Emptying the cache at every `recover` was tried first. It failed the test in which everything was off and two of three masters
return: those two hold every commit. So the election works out whether its voters are such a majority. If that primary dies before
saying so in the log, the next one assumes the worst.

Adding `recover` to the test tools found three more:

- A copy of a disk from before the recovery still carried a mark of the lost history, and stopped the cluster again. Marks older
  than a recovery are now ignored.
- Until the sweep reached it, a forgotten disk's record made `remove` say `REMOVED` for a value removed long before. Such a key is
  now a miss at once. The chaos tool found this one, and the simulator did not check that a `REMOVED` key had held anything.
- A master restored from a copy made while it was the only voter elects itself. That is the known limit of a sole master's disk.

## A drain ended too soon

It counted records, and a put under way is not yet one. Cancelling those puts would fail calls near their deadline, so the status
now counts them and the drain waits. The oracle watches the status as an operator would, and fails a later save on that disk.

## Only the client guarded a resent reserve

Two reservations could share an object id, and a commit named only the id. It now names the grant too. A resent reserve replaces
its own earlier reservation. An abort still names only the id, since it must also free a grant that its client never saw.

## A surplus drop counted copies that were leaving

The state machine now counts only copies on disks that are confirmed and not draining. Replaying an old log under the new rule would
keep a record that later saves overlap, so the old rule stays, under its old number, as `SurplusV1`.
