# B1107: one tenant evicted all of another's objects at the record limit

**Found by** independent tests of runs and of stress (model-run).

**How it showed.** Both tenants were far below their quotas. One saved small blocks, or lent its disk, and the other was left with nothing. The first could also take all of the room for keeps. A departed disk's runs outlasted live objects.

**Cause.** A run counted as up to 52 records toward the limit, and as one in a share. Shares were reckoned over the nodes' bytes alone, so among lenders they added up to more than the limit.

**Fix.** The catalog counts each tenant's tables, and a record has one weight everywhere. A share is the quota over the larger of the nodes' bytes and the sum of the quotas. A quota counts only as far as there are disks for it.
Excesses are worked out when victims are sought, since a tenant can cross its share within one round. Shares of slots count only what lies on the nodes. A new bound on pins counts tables, and ends no pin.

**Test.** `shares/walls.rs`, and `a_departed_disks_runs_go_before_live_objects`.

**Cost.** Every master updates two more small hash tables for each record that comes or goes, and has an entry for each tenant on each disk.
