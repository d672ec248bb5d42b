"""Of four nodes one stops, and loses its seat. The other three die and are forgotten, and the master restarts before any node has come.
The first node's objects are dropped. In the control the master stays up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=4, size="8MiB", master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        (master,), (spare, *others) = c.masters, c.nodes
        keys, disks = save(client, "k", copies=4), [c.disk_of(it) for it in others]
        spare.kill(), time.sleep(4)
        [it.kill() for it in others], time.sleep(2)
        need(all(c.cli("forget", it).returncode == 0 for it in disks), "forget")
        CONTROL or (master.kill(), master.start(), c.settle())
        spare.start(), c.settle(), time.sleep(4)
        got = read(client, keys)
        return got != {"HIT": 100}, f"the objects give {got}"


run(main)
