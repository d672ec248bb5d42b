# B283: a rollback stopped a serving cluster while its first master was away

**Found by** an independent test of the cluster's fixes (model-run).

**How it showed.** The hook of [B53](b53-fewer-masters-stop-the-cluster.md) for one master exited 0 while that master was down. The other two, which were the voters, were then deleted.

**Cause.** It asked only the masters that stay, and took their silence for a broken release.

**Fix.** `masters trim` then asks each master that would leave, and fails if one votes in a group with a primary.

**Test.** `a_trim_fails_while_only_the_leaving_masters_serve_and_passes_once_none_does`. It runs the hook's command on processes, without Helm.

**Cost.** A rollback with no primary takes about 5 s longer for each master that might leave, of which there are at most four. A group that has no primary just then is still rolled back unchanged.
