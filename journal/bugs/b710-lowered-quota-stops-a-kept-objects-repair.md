# B710: a lowered quota stopped the repair and the drain of a kept object

**Found by** the primary's fuzzer, in 4 of 10,000 scripts ("a drain never ends"). No release has it.

**How it shows.** A kept object with two copies loses one while its tenant's quota is below what is kept. It stays one copy short until its keep ends, and a drain of its other disk waits as long.

**Cause.** A repair is charged to the quota, which could neither evict nor make room.

**Fix.** While a quota waits for keeps, a kept object's repair is not charged. Its pin counts every copy that was asked for already.

**Test.** `a_kept_object_is_repaired_and_drained_while_a_lowered_quota_waits_for_it`.
