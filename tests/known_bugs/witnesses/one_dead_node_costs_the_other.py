"""Of two nodes, one is dead when the master restarts. The other's objects are hidden, and the advised `forget`
drops them. In the control the master stays up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=2, master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        (master,), (node, _) = c.masters, c.nodes
        time.sleep(1)
        keys = save(client, "k")
        node.kill(), CONTROL or (master.kill(), master.start())
        c.settle(), time.sleep(4)
        before, disk = read(client, keys), next(it["id"] for it in c.status()["namespaces"] if it["silent"])
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(1)
        after = read(client, keys)
        return "HIT" not in before or "HIT" not in after, f"the objects give {before}, and after the forget {after}"


run(main)
