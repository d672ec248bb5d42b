# B372: `deploy/update-secrets` did not wait for a running container of a pending pod

**Found by** an independent test of the operator's tools (model-run), against a real API server.

**How it showed.** An engine ran in a pod whose other container could not pull its image. The script said that every running pod had its new file, and had not asked the engine.

**Cause.** The fix of [B317](b317-sidecar-of-a-pending-pod.md) covered only sidecars. A pod is also `Pending` while any ordinary container has yet to start.

**Fix.** Every container that its pod's status shows as running is asked. It cost nothing.

**Test.** `test_update_secrets_waits_for_each_container_however_it_mounts_the_file`, whose new cases failed without the fix. With no kubelet, the test sets the pod's status itself.
