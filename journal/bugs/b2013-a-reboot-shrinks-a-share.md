# B2013: a reboot can cost a tenant objects within its quota

Fixed in 0.6.0. **Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** During a reboot of 3 s under another tenant's flood, a tenant at 78% of its quota lost 13 of 318 blocks. In the script, two fifths of the nodes' bytes are away, and it lost 19 of 127 objects.

**Cause.** While a node is away, shares are of the nodes that remain. A tenant that happens to hold more on those than on the absent one is then over its share, and gives up room first.
In stories, a tenant at 78% whose objects were spread evenly lost none. On real processes, one at 97% lost up to 2 of 591 to the stand-ins for another tenant's keeps.

**What was tried.** Shares were made to count a node until it turns dormant. That spared nothing. A tenant with evenly spread objects then lost 4 to 9 of 320 in the same stories, since the flooding tenant no longer looked over its share.

With the remaining disks full, each save must evict something or be refused, and every tenant may be within its quota. So a rule can only choose who pays. Making the writer pay first during a node's lease was not built.
It would spare an idle tenant, and not one that saves.

## How it ended

A node that may return counts toward shares with all that it holds, and the fullest of the tenants that have lately saved pays. A lone writer on full disks still evicts its own objects. See the [reserve](../reserve.md).

**Tests.** `a_reboot_under_another_tenants_flood_costs_a_tenant_nothing_within_its_quota`, and `a_reboot_under_a_flood_costs_no_tenant_its_share` in the simulator.
