"""The manual: when one node of two is gone for good, forget its disk before the masters next restart. If the other node is down at that
moment and until the restart, every object is dropped all the same, with no warning. The control leaves it up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=2) as c, Client(c.addrs) as client:
        (master,), (good, dead) = c.masters, c.nodes
        keys, disk = save(client, "old", copies=2), c.disk_of(dead)
        dead.kill(), time.sleep(1.5)
        if not CONTROL:
            good.kill(signal.SIGTERM)
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(1)
        problems = c.problems()
        master.kill(signal.SIGTERM), master.start(), good.child or good.start(), c.settle(), time.sleep(1)
        got = read(client, keys)
        return got != {"HIT": 100}, f"the objects on the good node give {got}; problems before the restart: {problems}"


run(main)
