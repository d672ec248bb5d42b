"""Two hosts are restored from backups taken before one was drained. The drained one is told to release objects that the
other lacks, even if it starts last.

--control: nothing is drained.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster, Client(cluster.addresses) as client:
        drained, other = nodes = [cluster.node(size="16MiB") for _ in range(2)]
        cluster.settle()
        keys, disk = save(client, "key", 100, 4000), cluster.disks_of(drained)[0]["id"]
        for node in nodes:
            node.kill(signal.SIGTERM), shutil.copy(node.disks[0], node.disks[0] + ".backup"), node.start()
            cluster.settle()
        for more in [] if CONTROL else [[], ["--cancel"]]:
            need(cluster.cli("drain", disk, *more).returncode == 0, "no drain")
        [node.kill(signal.SIGTERM) for node in nodes]
        for running, node in enumerate([other, drained], 1):
            shutil.copy(node.disks[0] + ".backup", node.disks[0]), node.start(), cluster.settle(running)
        saw = count(client, keys, 4000)
        return saw != {"HIT": 100}, f"the objects in the backups give {saw}"


main(scene)
