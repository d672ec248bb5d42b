# B409: a new primary lifts pins before it knows who is over a share

**Found by** an independent test of [B403](b403-pins-pass-their-quota.md)'s fix (model-run). It is older than that.

**How it shows.** One tenant has pinned past its part of a quota, or of the record limit, and puts are under way at a change of primary. Another tenant, well within its own, loses pinned objects:
48 of 48 beside a quota, and 32 to 128 of 800 at the record limit. It is a race, and showed in 5 of 6 runs of the script.

**Cause,** by reading. `Evictions::review` tells the policy the quotas' parts, and finds who is over a share. It first runs 50 ms after a promotion, and evictions may come sooner.

**Fix.** No tenant is granted pins past its part, and eviction lifts none. See [pins](../pins.md).

**Test.** `each_tenant_keeps_its_share_of_the_pinned_records_through_a_failover`
