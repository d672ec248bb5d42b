# B1674: one worker on a slow link stopped another tenant's puts

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** In a full cache, beside a worker with 300 KB/s to each node and a timeout of 30 s, 6 of 8 puts of another tenant were `UNAVAILABLE`.

**Cause.** Puts under way may hold 5% of a full disk. Slow ones stay while the others leave, so they came to hold all of it, and the head of the queue. A stalled put was excused after 10 s, but the same worker's next took its place.

**Fix.** A tenant is slow while most of its bytes under way are over a second old. The other tenants then have a second allowance, and the slow ones wait in a line of their own.

Refusing a slow writer more room was thought through and not built. Standbys relay many workers' puts over one connection, so it would have throttled whole tenants in an overload.

**Test.** `a_tenant_whose_puts_are_slow_holds_up_no_other_on_full_disks`, which failed before the fix.

**Cost, and what is left.** Puts that give up can now have evicted 15% of a disk, where it was 10%. A slow worker still holds up its own tenant's other workers.
