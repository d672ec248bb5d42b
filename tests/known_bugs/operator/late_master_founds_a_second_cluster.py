"""B2060: two empty masters with no name have seen used disks. The nodes pause, and the third master boots. The two vote for it,
and a second cluster is made with no order. The control boots all three before the pause.
"""

from rig import *


def run(control):
    with Cluster(tenants=None) as c:
        fill(c.client(), ["k"], 3000)
        old = c.status()["cluster"]
        for m in c.masters:
            m.kill()
            shutil.rmtree(m.data)
        for m in c.masters[: 3 if control else 2]:
            m.start()
        time.sleep(4)
        assert old in c.cli("status", "--timeout=1s").stdout
        for node in c.nodes:
            node.sig(signal.SIGSTOP)
        if not control:
            c.masters[2].start()
        time.sleep(8)
        status = c.status("--timeout=1s")
        return bool(status.get("primary")), f"the cluster was {old}, and is now {status.get('cluster')}"


main(run)
