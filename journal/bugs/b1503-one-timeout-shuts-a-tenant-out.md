# B1503: one timeout shut a light tenant out

**Found by** an independent test of the core (model-run).

**How it showed.** After one of its saves was given up, all of a light tenant's prefixes were `DECLINED` for as long as another tenant kept the nodes busy.

**Cause.** A tenant's cutoff falls while the nodes are overloaded, whoever loads them.

**Fix.** No cutoff applies to a tenant that has lately been granted under half of what another has.

**Test.** `a_light_tenant_that_gave_up_one_save_is_not_declined_for_anothers_load`.

**Cost.** While any tenant has a cutoff, each grant is counted.
