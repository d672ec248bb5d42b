"""Both hosts of an object with two copies are restored from earlier backups, and their originals are started beside them. The object is
larger than the room that its own records leave, and neither original hands it over.

--control: it has one copy.
"""

from rig import *

from kvkeep import Client, Status

SIZE = 9 * MB


def scene():
    with Cluster() as cluster, Client(cluster.addresses) as client:
        nodes = [cluster.node(size="16MiB") for _ in range(2)]
        cluster.settle()
        files = [node.disks[0] for node in nodes]
        [shutil.copy(file, file + ".backup") for file in files]
        status = client.put("large", body("large", SIZE), copies=1 if CONTROL else 2, timeout=30)
        need(status is Status.SAVED, "the put failed")
        [node.kill() for node in nodes]
        for node, file in zip(nodes, files):
            shutil.copy(file, file + ".original"), shutil.copy(file + ".backup", file), node.start()
        cluster.settle()
        for file in files:
            cluster.node(disks=[file + ".original"], size=None).child.wait(60)
        saw = count(client, ["large"], SIZE)
        return saw != {"HIT": 1}, f"once the originals have stopped: {saw}"


main(scene)
