# B763: scattered keeps or pins shut out large puts

**Found by** an independent tester (model-run).

**How it showed.** Keeps of 3 KB held 8% of a full 64 MiB disk. All nine of another tenant's puts of 4 to 16 MiB were `DECLINED`.

**Cause.** A large put evicts up to 64 whole windows of a disk, and one pinned object ruled a window out. So no put could be much over 64 times the gap
between pins, however large the disk. In these stories of one master, one disk was filled with kept and plain objects by turns, and then took puts of
doubling size, up to 1,000 MiB or a quarter of the disk.

| Disk | Kept objects | Their share | First put declined | After the fix: largest put, objects moved for it, and fill |
|---|---|---|---|---|
| 64 MiB | 4 KiB | 8% | 4 MiB | 16 MiB, 238, 91% |
| 1 GiB | 16 KiB | 8% | 32 MiB | 256 MiB, 736, 94% |
| 4 GiB | 64 KiB | 8% | 64 MiB | 1,000 MiB, 760, 92% |
| 16 GiB | 64 KiB | 1% | 512 MiB | 1,000 MiB, 101, 98% |
| 16 GiB | 1 MiB | 8% | 1,000 MiB | 1,000 MiB, 0, 98% |
| 64 GiB | 5 MiB | 20% | None | 1,000 MiB, 0, 96% |

So at 8%, kept objects shut out puts of 1,000 to 2,000 times their size. A first version of these stories showed less, since the disk's headroom held no keeps.

**Fix.** If no disk has enough windows clear of pins, one evicts all but the pinned objects from its windows, and more windows to make up for their bytes.
It then moves them, as a disk with room does to join its holes. Every put above was then saved. Only a put that had found no windows takes this way.

Placing kept objects at one end of the disk was weighed and not built. A keep or pin may come long after its object was placed, as for any shared head.

**What is left.** If the node fails to move anything, the put is declined after it has evicted. That disk is then not asked to for 10 seconds.

**Tests.** `scattered_keeps_move_aside_for_large_puts_on_a_full_disk`, `scattered_keeps_move_aside_while_small_puts_are_always_under_way` and
`one_tenants_scattered_keeps_are_moved_whole_for_anothers_large_puts`.

**After a review** (model-run), a disk rests whenever it gives up on moving its pins, since each large put could otherwise evict there in vain. That held up smaller puts too,
which [B822](b821-large-puts-evicted-in-vain.md) ended. The process test that expected `DECLINED` among scattered pins now expects `SAVED`.

**On real processes** a healthy node saved the put. With the node frozen just before it, the put evicted 112 objects and was `UNAVAILABLE`.
Moving the keeps into the headroom first could spare that case, and was not built. But a node can fail after any eviction, so no order prevents all such cases.

**In 0.6.0** a put evicts windows only once the disk's node has sent a pong or a heartbeat since the put began to wait. The test is `a_large_put_evicts_nothing_on_a_node_that_has_just_frozen`.
A first version went by the time in the disk's lease, and still evicted 113 objects in one run of two on a loaded machine. That time is put forward whenever the primary stalls, which is the likely cause.
A node that fails after its pong still costs one put's room, which the next puts then use.
