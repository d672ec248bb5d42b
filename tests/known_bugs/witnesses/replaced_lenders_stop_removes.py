"""Two workers lend disks, and there is no node. They are replaced one at a time, each closing in good order and a lease apart.
Removes and puts of removed keys then fail, with two healthy disks. In the control each new worker starts before the old one leaves."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=0, master_args=["--lease", "2s"]) as c:

        def worker(name):
            it = Client(c.addrs, disk=f"{c.dir}/{name}", disk_size="16MiB")
            return save(it, name, 1) and it

        workers = [worker("a"), worker("b")]
        for name in "cd":
            CONTROL and workers.append(worker(name))
            time.sleep(1), workers.pop(0).close(), time.sleep(1)
            CONTROL or workers.append(worker(name))
            time.sleep(4)
        client, began = workers[0], now()
        saw = [client.remove("c-0").name, client.put("c-0", b"again").name, client.put("a-0", b"again").name]
        problems = c.problems()
        [it.close() for it in workers]
        return saw != [
            "REMOVED",
            "SAVED",
            "SAVED",
        ], f"remove, put again, put of a departed worker's key: {saw} in {now() - began:.0f} s; problems {problems}"


run(main)
