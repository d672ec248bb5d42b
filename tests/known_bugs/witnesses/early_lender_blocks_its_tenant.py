"""A worker lends a disk before the first node has started, and exits. From then on, with three healthy nodes, its tenant can't remove,
a restart of the master hides all its objects, and the advised `forget` drops them. In the control the nodes start first."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=3, start=False) as c, Client(c.addrs, tenant="acme") as client:
        (master,), lent = c.masters, lambda: [it["id"] for it in c.status().get("namespaces", []) if it["owner"]]
        master.start()
        CONTROL and ([it.start() for it in c.nodes], c.settle())
        with Client(c.addrs, tenant="acme", disk=f"{c.dir}/lent", disk_size="16MiB"):
            (disk,) = wait(lent, 10, "the lent disk")
            time.sleep(0.5)
        [it.child or it.start() for it in c.nodes], c.settle(), time.sleep(11)
        first, *keys = save(client, "k", 101, copies=3)
        saw = [client.remove(first).name, client.put(first, b"again").name, c.problems()]
        master.kill(), master.start(), c.settle(), time.sleep(11)
        saw += [read(client, keys)]
        need(c.cli("forget", disk).returncode == 0, "forget")
        time.sleep(1)
        saw += [read(client, keys)]
        return saw[:2] + saw[3:] != [
            "REMOVED",
            "SAVED",
            {"HIT": 100},
            {"HIT": 100},
        ], "remove {}, put again {}, problems {}; after a restart {}; after forget {}".format(*saw)


run(main)
