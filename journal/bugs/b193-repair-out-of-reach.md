# Repairs went to a disk that clients could not reach

**Found by.** An independent test of the core (model-run), as a lead.

**How it showed.** In a story, half of 20 repairs went to a disk that the only client had reported unreachable, beside an empty one that it could reach.

**Cause.** Only drains and spares minded such reports.

**Fix.** A repair takes free room within reach first. Failing that it still takes any, since one tenant's report must not evict.

**Test.** `a_repair_prefers_a_disk_that_clients_can_reach`.
