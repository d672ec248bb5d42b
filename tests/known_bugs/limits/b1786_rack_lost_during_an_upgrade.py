"""B1786: until an upgrade from 0.4.0 (KVKEEP_RELEASED) is finished, the loss of one rack can stop every call.

Three masters and three nodes, of which two share a rack with a master. `--control` finishes the upgrade first.
"""

import os
import time

from rig import Cluster, expect, main, names

OLD, NEW = names("old", 30), names("new")


def run(control):
    with Cluster(nodes=0, program=os.environ["KVKEEP_RELEASED"]) as c:
        nodes = [c.add_node("16MiB", "--rack", rack) for rack in "aab"]
        c.settle()
        c.program = "kvkeep"
        for process in c.masters + nodes:
            process.stop()
            process.start().await_ready()
            c.settle()
        if control:
            assert (finish := c.cli("upgrade", "finish")).returncode == 0, finish.stderr
        client = c.worker(timeout=3)
        time.sleep(2)
        expect(client.put(OLD, "saved"), "SAVED")
        for process in nodes[:2] + c.roles()[:1]:
            process.kill()
        time.sleep(14)
        gets, puts = client.get(OLD), client.put(NEW, "saved")
        return "HIT saved" not in gets or "SAVED" not in puts, f"gets {gets}, puts {puts}, {c.problems()}"


main(run)
