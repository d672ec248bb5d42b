# B131: empty masters led a client to another cluster

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** A client had all three addresses. One led to another cluster, and one or both of the others to a master with an empty folder. It read that cluster's bytes.

**Cause.** [B1's](b01-another-clusters-bytes.md) second fix excused every master with no cluster, so that one master could grow to three. By reading, a starting master also announced its `--masters` list beside its folder's cluster, and so could pass for a member.

**Fix.** An empty master speaks against a cluster that does not list it. It is excused only if all such addresses lead to masters with `--join`, or for `masters add`, whose operator knows why they are empty.
The Helm chart needs that, since it passes no `--join`. A master's first announcement takes its members from its folder, as the later ones do.

**Tests.** `empty_masters_do_not_vouch_for_a_cluster_that_does_not_know_them`, `masters_that_wait_to_make_a_cluster_lead_no_client_to_another` and `a_sole_master_grows_by_masters_that_were_not_told_to_join`. The first announcement has no test of its own.

**Cost.** While one master grows to three without `--join`, a new client with all three addresses waits for the first `masters add`.

**What is left.** Masters with `--join` beside another cluster's address look just like a cluster that grows, and so do any empty ones to `masters add`.
