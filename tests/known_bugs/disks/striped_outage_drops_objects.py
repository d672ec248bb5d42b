"""One of four legs of a striped volume is away for 135 s. No object can be read, yet the drive passes for good,
and every object that was asked for is dropped.

--control: the whole volume is away for as long.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive = Drive(cluster, 256 << 20)
        cluster.node(disks=[drive.path], size=None)
        cluster.settle()
        with Client(cluster.addresses) as client:
            keys = save(client, "key", 40, 2_700_000)
            drive.set(fail_reads=1) if CONTROL else drive.set(stripe=512 << 10, legs=4)
            end, during = now() + 135, count(client, keys, 2_700_000, timeout=1)
            time.sleep(60)
            problems = cluster.problems()
            time.sleep(end - now())
            drive.mend()
            time.sleep(6)
            cluster.settle()
            saw = count(client, keys, 2_700_000)
            return saw != {"HIT": len(keys)}, f"in the outage: {during}, problems {problems}; after it: {saw}"


main(scene)
