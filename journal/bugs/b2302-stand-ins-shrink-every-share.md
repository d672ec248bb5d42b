# B2302: stand-ins shrank every tenant's share

**Found by** an independent test on real processes (model-run). It is what was left of [B2013](b2013-a-reboot-shrinks-a-share.md) for objects of several copies.

**How it shows.** Three tenants' quotas fitted four nodes, and all objects had two copies. Two tenants had been idle for over a minute, at about 90% of their quotas.
One node was killed, and the third tenant went on saving. The idle ones lost 16 of 180 and 10 of 130 objects, though the writer had enough of its own to give.

**Cause.** Extra copies count toward no share, and come out of the room that is shared. That is right for spares. But the lost node's copies were made again in free room,
so every share shrank by about a sixth, and the idle tenants were then over theirs. B2013's story had one copy of each object, and so no stand-ins.

**Fix.** Extra copies shrink the shares only by what exceeds the bytes and slots in use on the nodes that are away. No count says which extra copies are stand-ins,
so spares may be forgiven too while a node is away. They go first in any eviction.

**What is left.** A writer that is down to half of its share pays no more, with or without a fault. Tenants above 85% of theirs then do.
In the scene above the writer was down to that, and the idle tenants lost 4 objects where they had lost 26.
That part is **open**. In `tests/known_bugs/room/idle_tenant_pays_for_a_reboot.py` the writer holds nothing when the larger node goes, and the idle tenant loses 34 of 270 objects.
The other choice is to let the writer evict only its own objects, which leaves it almost no cache until the node returns.

**Test.** `stand_ins_cost_an_idle_tenant_nothing_within_its_quota`. Without the fix, 108 of its 114 objects are left.
