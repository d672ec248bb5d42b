"""One leg of a striped volume is away for 2 s as the node starts. The entries on it are erased for good.

--control: the whole volume is away for those 2 s. --full: stripes of 512 KiB and 16,000 objects, not 64 KiB and 900.
"""

from rig import *

from kvkeep import Client

STRIPE, OBJECTS = (512 << 10, 16_000) if "--full" in sys.argv else (64 << 10, 900)


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive = Drive(cluster, 256 << 20)
        node = cluster.node(disks=[drive.path], size=None)
        cluster.settle()
        with Client(cluster.addresses) as client:
            keys = save(client, "key", OBJECTS, 1000)
            node.kill(signal.SIGTERM)
            drive.set(fail_reads=1) if CONTROL else drive.set(stripe=STRIPE, legs=2)
            node.start()
            time.sleep(2)
            drive.mend()
            time.sleep(6)
            node.kill(signal.SIGTERM)
            node.start()
            time.sleep(1)
            cluster.settle()
            saw = count(client, keys, 1000)
            return saw != {"HIT": len(keys)}, f"with the drive whole again: {saw}; problems: {cluster.problems()}"


main(scene)
