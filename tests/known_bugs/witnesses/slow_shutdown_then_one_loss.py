"""Five nodes are stopped one by one, over a lease apart, and then the masters. At the next start one node's drive is dead. The panel has shrunk
to the last two nodes, so everything is hidden, and the advised `forget` drops it, with three copies each. The control stops the nodes together."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(nodes=5, size="16MiB", master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        keys, dead = save(client, "k", copies=3), c.nodes[3]
        disk = c.disk_of(dead)
        for node in c.nodes:
            node.kill(signal.SIGTERM), time.sleep(0 if CONTROL else 3)
        [it.kill(signal.SIGTERM) for it in c.masters]
        [it.start() for it in c.all if it is not dead], c.settle(), time.sleep(4)
        before = read(client, keys)
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(1)
        after = read(client, keys)
        return not before == after == {
            "HIT": 100
        }, f"with four of five nodes back the objects give {before}, and after the forget {after}"


run(main)
