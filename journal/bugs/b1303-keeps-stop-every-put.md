# B1303: one tenant's keeps stopped every put at the record limit

**Found by** independent tests of runs and of stress (model-run).

**How it showed.** A tenant had kept 100 objects. Its quota was lowered, or nodes were added. Soon every put of another tenant was `UNAVAILABLE`, on nearly empty disks, and `status` listed no problem.

**Cause.** While a tenant was over its share of the records, victims were sought only there. Its excess counted pinned records and extra copies, so the search could find nothing for as long as the keeps lasted.

**Fix.** A tenant is over its share only by records that it can give up. A search that finds nothing goes on to all tenants that are over their shares or have no quota, then to their saves under way, and then to everyone.
The last two steps are taken only while a put waits.

**Test.** `keeps_past_their_tenants_share_of_the_records_stop_no_put`. The simulator's conversations catch it with `Guard::SearchWidens` broken.

**Cost.** One more turn of the policy before a search rests. All of these steps run on the policy's thread, so they add nothing to what stalled the primary in B100.
