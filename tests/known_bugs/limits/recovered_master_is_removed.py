"""B2012: a cut-off master is recovered with most of the witnesses, and beyond the partition an operator removes it.

The other masters then serve what it has removed. `--control` leaves out the `masters remove`.
"""

import time

from rig import Cluster, cut, expect, main, names, own_network, patiently

KEYS = names("key", 30)


def run(control):
    with Cluster(size="16MiB") as c:
        (*absent, lone), (*fenced, third) = c.roles(), c.nodes
        far, near = c.worker(absent[0]), c.worker(lone)
        time.sleep(2)
        expect(patiently(lambda: far.put(KEYS, "removed")), "SAVED")
        expect(patiently(lambda: near.get(KEYS)), "HIT removed")
        time.sleep(2)
        cut(([*absent, third], [lone, *fenced]))
        time.sleep(4)
        recover = c.cli("recover", "--accept-loss", "--nodes-lost", "--timeout=20s", beside=lone)
        assert recover.returncode == 0 and "new, empty" not in recover.stdout, recover.stdout + recover.stderr
        expect(patiently(lambda: near.remove(KEYS), 40), "REMOVED", "MISS")
        if not control:
            assert (remove := c.cli("masters", "remove", lone.address, beside=absent[0])).returncode == 0, remove.stderr
        time.sleep(2)
        got = far.get(KEYS)
        return "HIT removed" in got, f"the removed keys give {got}"


own_network()
main(run)
