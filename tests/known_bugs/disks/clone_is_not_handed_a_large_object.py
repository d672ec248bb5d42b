"""A large put has objects moved for it. A clone from before that takes over, and the original returns. It does not hand over the large
object, whose room the clone uses for those that were moved.

--control: the object is small, so nothing is moved.
"""

from pathlib import Path

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster, Client(cluster.addresses) as client:
        path, own, cloned = (Path(cluster.dir, name) for name in ("disk", "own", "cloned"))
        own.touch(), path.symlink_to(own)
        original = cluster.node(disks=[path], size="16MiB")
        cluster.settle()
        client.remove_many(save(client, "small", 1750, 8000)[1::2], timeout=30)
        shutil.copy(own, cloned)
        size = 4000 if CONTROL else 4 << 20
        later = save(client, "later", 1, size)
        original.kill(), path.unlink(), path.symlink_to(cloned)
        address = free_address()
        argv = [address if word == original.address else word for word in original.argv]
        cluster.nodes.append(clone := Process(argv, address, f"{cloned}.log"))
        is_open = lambda disk: (disk["address"], disk["state"]) == (address, "open")
        need(cluster.wait(lambda status: any(map(is_open, status["namespaces"]))), clone.said("rror"))
        path.unlink(), path.symlink_to(own), original.start(), original.child.wait(60)
        saw = count(client, later, size)
        return saw != {"HIT": 1}, f"once the original has stopped: {saw}"


main(scene)
