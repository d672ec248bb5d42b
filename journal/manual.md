# Trying the manual

The manual was rewritten for 0.4.0 by those who knew the system. To test it, a model that had never seen the project followed it
from a fresh clone of c0eef3d4, and read no source until it had finished. Each step was tried once, on an idle cluster.

## What was tried

The README, the Python and transformers examples, keep, pins, encryption, racks, backup, monitoring and the upgrade from 6b3d1a5
worked as written. The failures ran on clusters of three masters with credentials, as processes on loopback addresses,
with 30 objects of one copy each.

| Fault | Remedy | Objects read back |
|---|---|---|
| A node, two masters, or two of three witnesses killed | Start them | 30 |
| One of three disks deleted | `forget` | 20 |
| A disk replaced by an older copy | Start the original | 30 |
| One master's folder lost | Start it empty | 30 |
| Two folders lost, or all masters killed and one stays away | `recover` | 30 |
| All folders older than a removal | Put back the current ones | 29, as one had been removed |
| The same | `recover` | 0, as documented |
| All folders lost | Restore an older backup | 0, as documented |

Containers, Kubernetes, systemd itself, Prometheus, five masters and full or failing drives were not tried. Nor was a rolling upgrade,
which needs a later release.

## What was mended

- The loss of every master's folder was a dead end. The failure table said to start a master empty. Doing that to all three makes a
  new cluster of the same name, where `status` said only that no disk takes puts, and `recover` found nothing to do. The table now
  has a row for it, and the message points to the nodes' logs.
- With two folders lost, `status` said to "force recovery and risk history". It now names the command, and the table has a row.
- The table is keyed by kinds such as `history_lost`, which only `status --json` prints. The pages now say so.
- The table gave a wrong cause for a disk that lost history has quarantined. The glossary said that a silent disk still has its lease,
  though `status` shows `dormant, silent`.
- `copies=2` was `UNAVAILABLE` with three nodes, since nodes on one machine are one host.
- The `curl` line for metrics failed on a node, whose certificate has another name.
- The check on the systemd page can return before any disk has mounted.
- The pages that were followed did not explain `WITNESS-SEAT`, `no vote`, `compression 0.00x`, or that absent masters stay members after `recover`.

## What was left

- Printing each problem's kind in `status` would be better than a note, but changes a line that scripts may read.
- With no witness in service, a put of a new key fails with a cause that speaks of "the key's earlier value".
- transformers 5.27.1 warns that `past_key_values` is deprecated, and some of the warnings name kvkeep's wrapper as their source.
