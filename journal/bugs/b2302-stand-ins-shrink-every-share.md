# B2302: stand-ins shrank every tenant's share

**Found by** an independent test on real processes (model-run). It is what was left of [B2013](b2013-a-reboot-shrinks-a-share.md) for objects of several copies.

**How it shows.** Three tenants' quotas fitted four nodes, and all objects had two copies. Two tenants had been idle for over a minute, at about 90% of their quotas.
One node was killed, and the third tenant went on saving. The idle ones lost 16 of 180 and 10 of 130 objects, though the writer had enough of its own to give.

**Cause.** Extra copies count toward no share, and come out of the room that is shared. That is right for spares. But the lost node's copies were made again in free room,
so every share shrank by about a sixth, and the idle tenants were then over theirs. B2013's story had one copy of each object, and so no stand-ins.

**Fix.** Extra copies shrink the shares only by what exceeds the bytes and slots in use on the nodes that are away. No count says which extra copies are stand-ins,
so spares may be forgiven too while a node is away. They go first in any eviction.

**A second cause.** A writer that was down to half of its share paid no more, and tenants above 85% of theirs then did. A writer that held nothing when the larger node went
so took 36 of an idle tenant's 270 objects. Now, while a node is away and quotas divide the disks, no eviction may name an idle tenant that is within its share.

The fear had been that such a writer would have almost no cache. Eviction ahead of need would indeed take each of its objects as it was saved, if the idle tenant held 95% of a disk.
So such a disk evicts ahead only from tenants that are over half of their shares, and the writer fills the margin. A put that finds nothing else to evict is `DECLINED`.

**Tests.** `stand_ins_cost_an_idle_tenant_nothing_within_its_quota`, which keeps 108 of 114 objects without the first fix, and
`a_new_writer_takes_nothing_from_an_idle_tenant_while_a_node_is_away`, which keeps 234 of 270 without the second. It also counts the writer's hits.
