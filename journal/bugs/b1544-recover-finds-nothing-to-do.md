# B1544: `recover` found nothing to do beside a primary with no quorum

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Within 0.6 s of both standbys' stop it exited 0, and the cluster stayed down.

**Cause.** It believed the status of a primary that had yet to step down.

**Fix.** It first has the primary commit an entry.

**Test.** `a_primary_that_has_just_lost_its_standbys_is_recovered`.
