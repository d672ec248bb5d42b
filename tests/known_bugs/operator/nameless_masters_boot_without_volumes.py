"""B1758: masters with no name boot without their volumes while no node is up, and confirm a new worker's remove.

--control has credentials.
"""

import os
import shutil
import time

os.environ.setdefault("KVKEEP_LOG", "off")
from rig import *


def run(control):
    with Cluster(nodes=2, size="16MiB", tenants=["acme"] if control else None) as c:
        lost = c.masters + [c.add_node("1MiB", "--witness")]
        c.settle()
        fill(c.client(), ["key"], 2000)
        time.sleep(2)
        for p in c.masters + c.nodes:
            p.kill()
        for p in lost:
            os.rename(p.data, p.data + ".away")
            os.mkdir(p.data)
            p.start()
        time.sleep(5)
        said = c.client().remove("key").name, c.cli("purge", "acme", "--timeout=4s").returncode
        for p in lost:
            p.stop()
        for p in lost:
            shutil.rmtree(p.data)
            os.rename(p.data + ".away", p.data)
            p.start()
        for p in c.nodes[:2]:
            p.start()
        c.settle()
        time.sleep(2)
        got = audit(c.client(), ["key"], 2000)
        return said[
            0
        ] != "UNAVAILABLE" and "HIT" in got, f"remove and purge gave {said}; then {got}, problems {c.problems()}"


main(run)
