# B317: `deploy/update-secrets` did not wait for the sidecar of a pending pod

**Found by** reading, and shown against a real API server.

**How it showed.** It said that every running pod had its new file, and had not asked a sidecar that was running. The next step of a rotation could then lock that one out, until its file caught up.

**Cause.** It listed only pods in the phase `Running`. A pod is `Pending` until its last init container has ended, and its sidecars run meanwhile.

**Fix.** It also waits for each sidecar that its pod's status shows as running. A container that has not started is still skipped, so a pod that can't be placed holds nothing up.

**Test.** `test_update_secrets_waits_for_each_container_however_it_mounts_the_file`, whose new cases failed without the fix. It cost nothing.
