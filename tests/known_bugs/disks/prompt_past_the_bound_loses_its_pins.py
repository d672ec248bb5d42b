"""One prompt is pinned on a third of a disk, where pins may hold a quarter. After a flood almost nothing of it is left.

--control: the same blocks are pinned as lone keys.
"""

from rig import *

from kvkeep import Client

SIZE = 100_000


def scene():
    with Cluster() as cluster, Client(cluster.addresses, timeout=30) as client:
        cluster.node(size="32MiB")
        capacity = cluster.settle()["namespaces"][0]["capacity"]
        keys = [f"prompt-{n}" for n in range(capacity // 3 // SIZE)]
        save_all = client.put_many if CONTROL else client.save_prefix
        saw = tally(save_all(keys, [body(key, SIZE) for key in keys], pin=True))
        need(saw == {"SAVED": len(keys)}, f"the save gave {saw}")
        save(client, "flood", 2000, SIZE)
        part = count(client, keys, SIZE).get("HIT", 0) * SIZE / capacity
        return part < 0.18, f"the pinned blocks that are left hold {part:.0%} of the disk"


main(scene)
