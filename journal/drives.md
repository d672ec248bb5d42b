# Changing a node's drives while it runs

## The problem

An operator who followed the guides could not tell which file a disk's id stood for. Adding or replacing a drive meant restarting the node, and so hiding
all of its other disks. One `--disk-size` covered every file. The systemd unit required every mount, so one dead drive stopped the whole node.
Without that requirement, a node made a new file of several TB in the empty mount point.

## How a node learns of a change

| Option | Why it was taken or left |
|---|---|
| A command, through the masters | The node's settings would no longer say what it serves, and a restart would undo the change. The masters would also choose paths on the nodes |
| Read the settings file each second, as the cluster file is | A file that is half written, or edited for the next restart, would take disks out of service |
| **Read it at SIGHUP** | It is what `systemctl reload` means. A node with no settings file still ends at that signal |

The schedulers, the send budgets and the drives' queues are arrays by place. Making them grow would put a lock on each, so a node with a settings file
has four spare places instead. A place is used again once its last volume has been dropped, since a hung drive keeps its queue full. The one cost on the
data path is a read lock for each place that a transfer's lookup passes. It was not timed.

## Telling an empty mount point from a folder

The node can't write beneath a mount, and it formats before it has reached the masters. It has two signs, and refuses to make a missing file on either:

- `/etc/fstab` lists a mount point above the file, and that is not mounted.
- The file would lie on the file system that the node's other drives are mounted on, and none of its disks is there. Only files that existed before this
  start count, or the outcome of a first start would depend on which thread came first.

Neither covers a node whose drives are all missing and are mounted by other means. The guides put each file in a folder on its drive, which covers that, since
the node makes no folder. A disk that was refused for such an absence is tried again each second, so the unit needs no dependency on the mounts.

The chart still requires every host path. Leaving one out would take a mount of their parent folder, with propagation, and so give the pod more of the host.

## Wear

A heartbeat's rate of writes covers a second, which says nothing of wear. The node keeps a mean that fades over a day, so a failover loses nothing.
It counts bodies, and not the index or erasures. The alert spares a disk that has a write budget, since the primary holds it to that.
