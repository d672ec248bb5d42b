"""Two hosts are full and a third is empty, so the disks together are a third free. Puts with two copies evict.

--control: they have one copy.
"""

from rig import *

from kvkeep import Client

SIZE = 100_000


def scene():
    with Cluster() as cluster, Client(cluster.addresses) as client:
        [cluster.node(size="16MiB") for _ in range(2)]
        cluster.settle()
        keys = save(client, "old", 300, SIZE)
        cluster.node(size="16MiB")
        cluster.settle()
        need(count(client, keys, SIZE) == {"HIT": 300}, "the first objects did not fit")
        new = [f"new-{n}" for n in range(50)]
        saw = tally(client.put(key, body(key, SIZE), copies=1 if CONTROL else 2, timeout=30) for key in new)
        need(saw == {"SAVED": 50}, f"puts gave {saw}")
        saw = count(client, keys, SIZE)
        return saw != {"HIT": 300}, f"the earlier objects, with the disks at most 82% full: {saw}"


main(scene)
