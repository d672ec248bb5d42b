"""A worker saves an object on its lent disk before the first node has started, and exits. From then on, with three healthy nodes, its
tenant can't remove any key. In the control the nodes start first."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=3, start=False) as c, Client(c.addrs, tenant="acme") as client:
        c.masters[0].start()
        CONTROL and ([it.start() for it in c.nodes], c.settle())
        with Client(c.addrs, tenant="acme", disk=f"{c.dir}/lent", disk_size="16MiB") as worker:
            save(worker, "early", 1)
        [it.child or it.start() for it in c.nodes], c.settle(), time.sleep(1)
        (key,) = save(client, "k", 1)
        saw = client.remove(key).name
        return saw != "REMOVED", f"the remove of a key that only a node has held is {saw}"


run(main)
