# B65: at the limit of tenants, `quota` exited 0 and set nothing

**Found by** an independent test of the core (model-run).

**Cause.** The catalog ignores a quota for a tenant that it can't enrol, and the primary answered without looking.

**Fix.** A quota or a purge is refused if its tenant is still unknown once the command is applied.

**Test.** `the_status_lists_every_tenant_at_the_limit_and_one_more_is_refused`.

**Cost.** None.
