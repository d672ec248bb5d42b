"""A node is given a disk and an older copy of it, and should serve the later one. If the disk opens
3 s after its older copy, the node serves neither.

--control: the drive pauses for only 1 s.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive, copy = Drive(cluster, 32 << 20), f"{cluster.dir}/copy"
        node = cluster.node(disks=[drive.path], size=None)
        cluster.settle()
        with Client(cluster.addresses) as client:
            open(copy, "wb").write(drive.bytes)
            keys = save(client, "key", 20, 10_000)
            node.kill(signal.SIGTERM)
            drive.set(hang_reads=1)
            node.start("--disk", copy)
            time.sleep(1 if CONTROL else 5)
            drive.mend()
            time.sleep(5)
            saw = count(client, keys, 10_000, timeout=0.3)
            return saw != {
                "HIT": 20
            }, f"{saw}; exit code {node.child.poll()}; {node.said('cannot use')[-2:] or node.said('rror')[-2:]}"


main(scene)
