# B350: `forget` during a repair let a tenant pass its quota

**Found by** reading the fixes of drains, and then shown on the real programs.

**How it showed.** A dormant disk was forgotten while its stand-ins were being made, and puts went on. The tenant briefly held 64.2 MB of a quota of 64.

**Cause.** A stand-in counts once with the hidden copy, so it is charged nothing. With that copy gone, puts took its part of the quota.

**Fix.** A copy under way is charged as soon as its object loses one for good.

**Test.** `stand_ins_under_way_count_toward_the_quota_once_their_disk_is_forgotten`.

**Cost.** Puts at the quota may wait for those copies, as they do for any repair after a `forget`.
