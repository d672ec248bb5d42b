"""B2057: masters with no name boot without their volumes and wait, since they see used disks. `recover --accept-loss` exits 0
with "emptied the cache", but has made a second cluster that no node or running worker joins. After that
`init --succeeds` is refused. The control gives the cluster credentials, and `recover` then refuses.
"""

from rig import *


def run(control):
    with Cluster(tenants=("acme",) if control else None) as c:
        worker = c.client()
        fill(worker, ["k"], 3000)
        old = c.status()["cluster"]
        for m in c.masters:
            m.kill()
            os.rename(m.data, m.data + ".volume")
        for m in c.masters:
            m.start()
        time.sleep(4)
        assert c.say("init").returncode != 0
        c.say("recover")
        if c.say("recover", "--accept-loss").returncode:
            return False, "recover refused"
        time.sleep(3)
        status = c.status()
        c.say("init", "--succeeds", old)
        running, removed = worker.put("new", b"x", timeout=2).name, c.client().remove("k", timeout=3).name
        for m in c.masters:
            m.kill()
            shutil.rmtree(m.data)
            os.rename(m.data + ".volume", m.data)
        for m in c.masters:
            m.start()
        c.settle()
        return status["cluster"] != old, (
            f"cluster {old} became {status['cluster']} with {len(status['namespaces'])} disks; a running worker's put: {running}; "
            f"a new one's remove: {removed}; with the volumes back: {audit(c.client(), ['k'], 3000)}"
        )


main(run)
