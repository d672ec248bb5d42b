# B2014: several copies fill a small host long before a quota

Open. **Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** With `copies=3` on uneven hosts, a tenant at two thirds of its quota lost objects to its own saves.

**Cause.** Each object needs three hosts. With three hosts, the cluster holds three times the smallest, whatever the sum of the disks is. The next save must evict, be refused, or put two copies on one host.

Placement was checked in stories with five sets of hosts. With one tenant, its first loss came only at its quota or when too few hosts had room.
Beside another tenant that had filled the small hosts first, it came as early as 30% of the quota. A writer gives up its own objects once it has half of its share of a full disk, so that idle tenants keep theirs.

**Fix.** None was built. The script's 200 objects need 20 MB on each host, and the smallest has 17 MiB, so no rule can hold them all. The case beside another tenant has no script, and no other rule was tried for it.

**Test.** `tests/known_bugs/room/copies_fill_a_small_host.py`.

**A review** (model-written, by reading) found that the argument holds for one tenant, whose hosts are simply full. The loss at 30% beside another tenant is a choice of whose objects go, and another rule could narrow it.
