# B1997: a disk that is lent to a backup's trial stops its tenant on the real cluster (open)

**Found by** an independent test of the operator's tools (model-run).

**How it shows.** A worker lends its usual disk to a trial, and then returns. Its whole tenant misses, kept objects too, and can't put until it is purged.

**Cause.** The trial has the real cluster's id and secret. So the disk stores a genuine mark that the real log lacks, which is just what lost history looks like.

**A likely fix.** A trial could say that it is one, as [B1715](b1715-diskless-trial-stops-workers.md) also needs, and lenders would refuse it. That is a new mechanism, and was not tried. `docs/backup.md` now warns of it.

**Script.** `tests/known_bugs/operator/trial_worker_stops_its_real_tenant.py`.
