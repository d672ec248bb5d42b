"""B1012: a cluster that `recover --nodes-lost` has replaced returns while the new one is down, and serves a new client.

One master is down when the rack with the other two and most nodes loses power. The first is recovered into a new cluster,
where the keys are saved anew. It is stopped, and the rack gets its power back. `--control` stops it only afterwards.
"""

import os
import time

from rig import Cluster, expect, main, names, patiently

KEYS = names("key", 30)


def run(control):
    with Cluster(size="16MiB") as c:
        masters = f"{c.status()['cluster']}@{','.join(c.addrs)}"
        c.addrs, (*absent, lone) = [masters], c.roles()
        time.sleep(1)
        expect(c.worker().put(KEYS, "removed"), "SAVED")
        lone.stop()
        c.wait(lambda status: sum(master["voter"] for master in status["masters"]) == 2)
        time.sleep(1)
        rack = absent + c.nodes[1:]
        c.stop_masters()
        for process in rack:
            process.kill()
        lone.start()
        time.sleep(2)
        recover = c.cli("recover", "--accept-loss", "--nodes-lost")
        assert recover.returncode == 0 and "new, empty cluster" in recover.stdout, recover.stdout + recover.stderr
        client = c.worker()
        expect(patiently(lambda: client.remove(KEYS)), "MISS")
        expect(patiently(lambda: client.put(KEYS, "new")), "SAVED")
        if not control:
            lone.stop()
        for process in rack:
            process.start()
        time.sleep(12)
        if control:
            lone.stop()
        got = c.worker().get(KEYS)
        return "HIT removed" in got, f"a new client gets {got}"


os.environ["KVKEEP_LOG"] = "off"
main(run)
