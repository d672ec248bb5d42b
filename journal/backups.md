# Backing up the masters

**Problem.** The changelog told operators to back up the masters, and nothing said how. A live folder can't be copied safely, since its files come
and go, and the image has no shell. A restored backup is also lost history: it may hold a value that was removed since.

| Option | Against it |
|---|---|
| Copy a master's whole folder, with its log and vote | It needs access to that machine. Restored masters look intact, so they elect a primary with no operator, and only the witnesses stand in the way |
| Export only the cluster's id, masters and quotas | A new format, and it can never bring an object back |
| **Stream a snapshot from the primary** | It pins an image of the catalog while it is read, as a dump does |

Only the third was built. A backup is exactly a snapshot's file, and shares the dumps' two threads.

A folder with a snapshot and no log already opens as damaged, and with no `identity` it counts as a copy. So the restore needed no new rule.
One restored master catches up before it votes. If all are restored, none is elected until `recover`, and the roll call then decides whether the objects stay.

The price is that a backup of a busy cluster never brings objects back: one later removal would be enough to make that wrong, and no disk can say which key it was.
It saves the cluster's id, so that no node's file has to be deleted and no worker restarted.

`operations/backups.rs` runs the manual's own lines. We have not timed a backup of a large catalog, or written down a restore into Kubernetes volumes.

## Three gaps that were only warned of

- **B775.** A backup in a master's folder stopped its next start. That refusal is there to protect someone else's directory, so it now applies only to a folder with no log,
  and to names that begin like a log's or a snapshot's. A review (model-run) found that without the second rule, a renamed last segment left a log that passed for whole.
  Knowing a backup by its header would have missed a compressed or an unfinished one.
- **B776.** `restore` accepted a backup of a higher level, which its master then refused. It now reads the level before it installs the file.
- **B777.** `masters add` of an old release made it a member, which stopped at the log's level, and the command timed out. A master now names its release to an operator
  in the handshake, so the command refuses before anything is logged. It reports any other refusal of the handshake too.
