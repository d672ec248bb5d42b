"""A tenth of a drive's objects can't be read for over two minutes. Those that were asked for meanwhile are dropped, though intact.

--control: the outage lasts 5 s. Needs root.
"""

import time

from rig import *

from kvkeep import Client, Status


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive = Drive(cluster, 128 << 20)
        cluster.node("--ram-cache", "0", disks=[drive.path], size=None)
        cluster.settle()
        keys = [f"key-{n}" for n in range(100)]
        with Client(cluster.addresses) as client:
            need(all(client.put(key, body(key, MB)) is Status.SAVED for key in keys), "a put failed")
            drive.spoil(64 << 20, 8 << 20)
            end = now() + (5 if CONTROL else 135)
            need("UNAVAILABLE" in count(client, keys, MB), "no read failed")
            while now() < end and all(client.exists(keys)):
                count(client, keys, MB), time.sleep(1)
            drive.mend(), time.sleep(3)
            seen = count(client, keys, MB)
        return "MISS" in seen, f"once the drive was whole again: {seen}"


main(scene)
