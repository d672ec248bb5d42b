"""The only node dies and is forgotten while a lender is away. The master restarts before any disk has taken the seat, and the lender's
objects are dropped. In the control the master stays up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, master_args=["--lease", "2s"]) as c:
        (master,), (node,) = c.masters, c.nodes
        disk = c.disk_of(node)
        with Client(c.addrs, disk=f"{c.dir}/lent", disk_size="16MiB") as worker:
            node.kill(), time.sleep(3)
            keys = save(worker, "k")
        need(c.cli("forget", disk).returncode == 0, "forget"), time.sleep(1)
        CONTROL or (master.kill(), master.start(), c.settle())
        with Client(c.addrs, disk=f"{c.dir}/lent", disk_size="16MiB") as worker:
            time.sleep(4)
            got = read(worker, keys)
        return got != {"HIT": 100}, f"the objects give {got}"


run(main)
