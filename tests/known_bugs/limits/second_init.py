"""B2009: `init` is run again after a boot without the masters' volumes, while every node with a used disk is down.

A running client refuses the second cluster. A new one has removes confirmed there, which the volumes' return undoes.
`--control` leaves out that `init`.
"""

import os
import shutil
import time

from rig import Cluster, expect, main, names, patiently

KEYS = names("key")


def run(control):
    with Cluster(masters=1, nodes=1, size="16MiB", tenants=["acme"]) as c:
        worker = lambda: c.worker(tenant="acme", credentials=c.deployed)
        (master,), (node,) = c.masters, c.nodes
        expect(patiently(lambda: worker().put(KEYS, "removed")), "SAVED", "EXISTS")
        master.stop()
        node.stop()
        os.rename(master.data, volume := f"{master.data}.volume")
        master.start()
        new = c.add_node("16MiB")
        if not control:
            assert (init := c.cli("init", "--timeout=30s")).returncode == 0, init.stderr
            c.settle()
        time.sleep(2)
        said = worker().remove(KEYS)
        master.stop()
        new.stop()
        shutil.rmtree(master.data)
        os.rename(volume, master.data)
        master.start()
        node.start()
        c.settle()
        client = worker()
        got = patiently(lambda: client.get(KEYS))
        return "MISS" in said and "HIT removed" in got, f"the removes gave {said}, and then gets give {got}"


main(run)
