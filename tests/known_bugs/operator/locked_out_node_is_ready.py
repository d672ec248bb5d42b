"""One node misses the steps of a rotation, so the masters refuse it. With --control it gets its files too."""

import os
import shutil
import time

os.environ.setdefault("KVKEEP_LOG", "off")
from rig import *


def run(control):
    with Cluster(nodes=3) as c:
        node, keys = c.nodes[0], names("key", 60)
        if not control:
            node.args[-1] = shutil.copy(f"{c.deployed}/node.pem", f"{c.dir}/node.pem")
            node.roll()
        worker = c.client()
        fill(worker, keys, 1000)
        for step in "trust", "switch", "retire":
            assert c.local("credentials", "rotate", step, "--dir", c.credentials).returncode == 0
            c.copy_out()
        time.sleep(30)
        state, ready = c.disks(node)[0]["state"], node.ready()
        return (
            ready and state != "open",
            f"its disk is {state}, the objects give {audit(worker, keys, 1000, 3)}, and its /readyz is {200 if ready else 503}",
        )


main(run)
