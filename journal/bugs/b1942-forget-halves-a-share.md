# B1942: after a forget, the busy tenant bore all of the loss

**Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** With equal quotas, the idle tenant held 67 MiB and the busy one 21, which got 0 of 360 hits.

**Cause.** The fix of [B1678](b1678-forget-takes-the-wall-down.md) kept the tenants apart, but did not scale their shares down.

**Fix.** Shares count the forgotten nodes, as they do those that are away.

**Test.** `the_tenants_share_the_loss_of_a_forgotten_node`.
