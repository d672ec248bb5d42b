"""A node is killed while one of its drives hangs. Its successor can't lock the other disk until that drive answers.

--control: the node is stopped with SIGTERM. Needs root.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive, good = Drive(cluster, 32 << 20), f"{cluster.dir}/good.disk"
        node = cluster.node("--ram-cache", "0", disks=[drive.path, good], size="32MiB")
        cluster.settle()
        with Client(cluster.addresses) as client:
            keys = save(client, "key", 40, 10_000)
            drive.set(hang_reads=1)
            before = count(client, keys, 10_000, timeout=0.1)
            need(len(before) == 2, f"no read hung, or all did: {before}")
            node.child.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
            time.sleep(8)
            successor = cluster.node(disks=[good], size=None)
            time.sleep(8)
            saw = count(client, keys, 10_000, timeout=0.5)
            return bool(successor.said("it is locked")), f"with a successor on the good disk: {saw}"


main(scene)
