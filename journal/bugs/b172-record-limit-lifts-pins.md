# The record limit lifted pins beside unpinned objects

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** A lender pinned 400 objects, at a limit of 1,000 records. After 2,801 of another tenant's puts, 196 were left, beside 804 unpinned ones.

**Cause.** The victims come from six disks that are drawn at random. A draw of disks with only pins was taken to mean that nothing else was left.

**Fix.** An empty draw leads to a search of every disk. A draw itself lifts no pin. A tenant that is over its share has its pins lifted only if the policy
holds no unpinned copy of it at all.

**Test.** `the_record_limit_lifts_no_pin_beside_unpinned_objects_on_other_disks`. It makes thousands of draws, so it depends on none.

**What failed.** At first the same held for the cluster, where pins could then take every record ([B255](b255-pins-take-every-record.md)).
