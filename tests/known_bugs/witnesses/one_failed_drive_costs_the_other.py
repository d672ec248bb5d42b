"""One node with two drives. The machine reboots, and one drive fails to open. The other's objects are hidden, and the advised `forget`
drops them. In the control the master stays up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, start=False, master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        (master,), (node,) = c.masters, c.nodes
        node.argv += ["--disk", bad := node.data + "2"]
        master.start(), node.start(), c.settle(), time.sleep(1)
        keys = save(client, "k")
        node.kill(), os.truncate(bad, MIB), CONTROL or (master.kill(), master.start())
        node.start(), c.settle(), time.sleep(4)
        before, disk = read(client, keys), next(it["id"] for it in c.status()["namespaces"] if it["silent"])
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(1)
        after = read(client, keys)
        return "HIT" not in before or "HIT" not in after, f"the objects give {before}, and after the forget {after}"


run(main)
