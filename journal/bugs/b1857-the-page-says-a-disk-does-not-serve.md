# B1857: the page counted a disk as not serving when only some clients could not reach it

**Found by** reading (model-run).

**How it showed.** The page's count disagreed with `status` and the metrics. If some client could reach no disk, the page said "Down".

**Cause.** The page alone took `disk_unreachable` to mean that no client is served.

**Fix.** It counts as they do, and adds "but some clients can't reach 1".

**Test.** `test_an_unreachable_disk_gets_a_badge`, which had expected the wrong count.

**Cost.** A cluster whose disks no client can reach is shown as degraded, not down. The masters can't tell all clients from some.
