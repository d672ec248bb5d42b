"""One object lies on a sector that the drive takes 7 s to give up on. One get of it makes the disk refuse puts
again and again for minutes, though every write works.

--control: the drive gives up at once.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive = Drive(cluster, 64 << 20)
        cluster.node(disks=[drive.path], size=None)
        cluster.settle()
        with Client(cluster.addresses) as client:
            keys = save(client, "key", 40, 100_000)
            drive.spoil(drive.bytes.find(body(keys[7], 100_000)[:4096]) + 50_000)
            drive.set(seconds_to_give_up=0 if CONTROL else 7)
            count(client, keys[7:8], 100_000)
            began, failed = now(), []
            while now() < began + 75:
                if client.put(f"new-{now()}", b"x", timeout=1).name != "SAVED":
                    failed.append(round(now() - began))
                time.sleep(0.2)
            return any(second > 45 for second in failed), f"puts failed in seconds {sorted(set(failed))}"


main(scene)
