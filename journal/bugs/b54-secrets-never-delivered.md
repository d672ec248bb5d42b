# B54: `deploy/update-secrets` reported success for files that it never delivered

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** It printed "Every running pod has its new file", and after the rotation engines were locked out. That took a tenant such as `team_a`,
a mistyped namespace, or a pod with a projected volume.

**Cause.** It guessed each secret's name from the file's, and skipped in silence whatever it did not find. It read only plain secret volumes, and no sidecar.

**Fix.** It lists the secrets, and finds a tenant's by the file in it. Before it changes anything, it fails for a namespace with nothing to update, a secret
whose file is missing, and a file that only a secret of another name holds. That one may be another release's, so it is never overwritten. It names each
file that no secret holds, but succeeds, since the holder may be outside Kubernetes. It waits for projected volumes, renamed files and sidecars.

**Tests.** `test_update_secrets_delivers_each_file_or_says_that_it_has_not` and `test_update_secrets_waits_for_each_container_however_it_mounts_the_file`.

**Cost.** It needs the right to list secrets.
