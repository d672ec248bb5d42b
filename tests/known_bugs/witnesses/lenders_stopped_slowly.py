"""Five lenders and no node. They stop over a lease apart, and all but the last return. Removes then fail, and after
a restart of the masters all that the four hold is hidden, and `forget` drops it. The control stops them together."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=0, master_args=["--lease", "2s"]) as c:
        worker = lambda n: Client(c.addrs, disk=f"{c.dir}/{n}", disk_size="16MiB")
        workers = [worker(n) for n in range(5)]
        keys = [key for n in range(4) for key in save(workers[n], n, 25)]
        time.sleep(1)
        for it in workers:
            it.close(), time.sleep(0 if CONTROL else 3)
        workers = [worker(n) for n in range(4)]
        time.sleep(4)
        removed = workers[0].remove(keys.pop()).name
        (disk,) = [it["id"] for it in c.status()["namespaces"] if it["state"] == "dormant"]
        c.masters[0].kill(), c.masters[0].start(), c.settle(), time.sleep(4)
        before = read(workers[0], keys)
        need(c.cli("forget", disk).returncode == 0, "forget"), time.sleep(1)
        after = read(workers[0], keys)
        [it.close() for it in workers]
        saw = f"a remove is {removed}; after the restart the objects give {before}, and after the forget {after}"
        return after != {"HIT": 99}, saw


run(main)
