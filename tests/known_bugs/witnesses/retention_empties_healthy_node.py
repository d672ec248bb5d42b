"""The retention forgets a witness that a roll call needs, and so drops all earlier objects with no operator, though both disks
are intact and each object has two copies. The control brings the node back before the retention ends."""

from rig import *

from kvkeep import Client


def main():
    with (
        Cluster(masters=1, nodes=2, master_args=["--lease", "2s", "--retention", "8s"]) as c,
        Client(c.addrs) as client,
    ):
        (master,), away = c.masters, c.nodes[1]
        keys = save(client, "old", copies=2)
        away.kill(), master.kill(), master.start()
        c.settle(), time.sleep(3)
        time.sleep(0 if CONTROL else 12)
        away.start(), c.settle(), time.sleep(1)
        got = read(client, keys)
        return got != {"HIT": 100}, f"with both nodes back, and one never down, the objects give {got}"


run(main)
