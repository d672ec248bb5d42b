"""A read error that passes, while a node starts on a restored backup, destroys the backup's objects for good. It needs root, FUSE and losetup.

One block of the index can't be read for the node's first 5 s. The drive is then whole again, with every byte as it was.
--bodies: the backup is from before a drain, the disk that took its objects is lost, and the error is in the bodies.
--control: no read error.     --current: the same error in the index, on the current file, where nothing is lost.
"""

from drive import Drive, private_mounts
from rig import *

SIZE, BODIES, CURRENT = 20_000, "--bodies" in sys.argv, "--current" in sys.argv


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive = Drive(cluster, 64 << 20)
        node = cluster.node(disks=[drive.path], size=None)
        [cluster.node("--witness", size=None) for _ in range(3)]
        is_up = lambda status: any(
            it["address"] == node.address and it["state"] == "open" and not it["silent"] for it in status["namespaces"]
        )
        cluster.settle(1)
        with kvkeep.Client(cluster.addresses, timeout=20) as client:
            keys = store(client, "key", 300, SIZE)
            middle = sorted(it["offset"] for it in cluster.dump())[150]
            time.sleep(1), node.kill(signal.SIGTERM)
            backup = bytes(drive.bytes)
            node.start(), time.sleep(1), cluster.settle(1)
            store(client, "later", 10, SIZE)
            if BODIES:
                heir = cluster.node(size="64MiB")
                cluster.settle(2)
                need(cluster.cli("drain", node.address).returncode == 0, "the drain failed")
                heir.kill()
            time.sleep(1), node.kill(signal.SIGTERM), time.sleep(1)
            if not CURRENT:
                drive.bytes[:] = backup
            if not CONTROL:
                drive.spoil(middle, 1 << 20) if BODIES else drive.spoil(8192 + 4096, 4096)
            node.start(), time.sleep(5)
            was_overwritten = not CONTROL and not BODIES and drive.get("bad_to") == 0
            drive.mend()
            need(cluster.wait(is_up), "the disk did not open")
            time.sleep(10)
            first, problems = look(client, keys, SIZE), cluster.problems()
            node.kill(signal.SIGTERM), time.sleep(1), node.start()
            need(cluster.wait(is_up), "the disk did not open again")
            time.sleep(1)
            last = look(client, keys, SIZE)
        text = f"10 s after the drive was whole again, the backup's {len(keys)} keys gave {first}, with problems {problems}. After a restart: {last}"
        return set(last) != {"HIT"}, text + ". The node wrote over the index block" * was_overwritten


main(scene)
