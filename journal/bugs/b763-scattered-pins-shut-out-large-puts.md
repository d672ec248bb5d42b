# B763: scattered keeps or pins shut out large puts

**Found by** an independent tester (model-run).

**How it showed.** Keeps of 3 KB held 8% of a full 64 MiB disk. All nine of another tenant's puts of 4 to 16 MiB were `DECLINED`.

**Cause.** A large put evicts up to 64 whole windows of a disk, and one pinned object ruled a window out. So no put could be much over 64 times the gap
between pins, however large the disk. In these stories of one master, one disk was filled with kept and plain objects by turns, and then took puts of
doubling size, up to 1,000 MiB or a quarter of the disk.

| Disk | Kept objects | Their share | First put declined | After the fix: largest put, objects moved for it, and fill |
|---|---|---|---|---|
| 64 MiB | 4 KiB | 8% | 4 MiB | 16 MiB, 250, 88% |
| 1 GiB | 16 KiB | 8% | 64 MiB | 256 MiB, 693, 94% |
| 4 GiB | 64 KiB | 8% | 256 MiB | 1,000 MiB, 664, 94% |
| 16 GiB | 64 KiB | 1% | 1,000 MiB | 1,000 MiB, 0, 98% |
| 16 GiB | 1 MiB | 8% | 1,000 MiB | 1,000 MiB, 0, 96% |
| 64 GiB | 5 MiB | 20% | None | 1,000 MiB, 0, 96% |

So an engine's blocks of up to 40 MB were shut out only by kept objects of under about 16 KiB, such as one tenant's lone keys.

**Fix.** If no disk has enough windows clear of pins, one evicts all but the pinned objects from its windows, and more windows to make up for their bytes.
It then moves them, as a disk with room does to join its holes. Every put above was then saved. Only a put that had found no windows takes this way.

Placing kept objects at one end of the disk was weighed and not built. A keep or pin may come long after its object was placed, as for any shared head.

**What is left.** If the node fails to move anything, the put is declined after it has evicted. That disk is then not asked to for 10 seconds.

**Tests.** `scattered_keeps_move_aside_for_large_puts_on_a_full_disk`, `scattered_keeps_move_aside_while_small_puts_are_always_under_way` and
`one_tenants_scattered_keeps_are_moved_whole_for_anothers_large_puts`.
