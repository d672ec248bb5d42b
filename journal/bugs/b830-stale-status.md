# B830: `status` could show a replaced primary's view

**Found by** the [audit](../audit-of-0.4.0.md#what-it-flagged) (model-run), once in 2,067 faults and commands.

**How it showed.** A primary was frozen through a failover, and woke while the others were out of reach. `status` succeeded, and lacked a quota that had been set meanwhile.

**Cause.** No majority confirmed a status, as one does each lookup. The command also took any view that named a primary for the primary's own.

**Fix.** A master names itself as the primary only once a majority has confirmed that (`core/master/src/status_reads.rs`). After 0.8 s it answers without a primary.
The command believes a view only from the master that it names.

**Tests.** `a_status_names_its_own_master_as_the_primary_only_once_a_majority_agrees` and `a_replaced_primarys_view_does_not_pass_for_its_successors`

**Cost.** A round trip between masters for each status. A master's own page and metrics are still unconfirmed.

**What failed.** With only the confirmation, the script still showed the bug: the woken master had read of its successor, and named that beside its old state.
`masters add` began with a status, so it no longer reached a primary that had lost its standbys. It now reads the members from the list of releases, which it asked for anyway.
