"""A drive has a bad sector in its index, and another in one object's body. After a purge, every object that the index block listed is
removed. The disk stays `purge_unfinished`. --control: no bad sector in a body."""

from drive import Drive, private_mounts

private_mounts()  # Before numpy starts threads.

from rig import *

from kvkeep import Client

SIZE = 20_000


def scene():
    with Cluster() as c:
        drive = Drive(c, 16 << 20)
        node = c.node(disks=[drive.path], size=None)
        c.settle()
        with Client(c.addresses, timeout=10) as client:
            keys = save(client, "k", 100, SIZE)
            node.kill(), drive.spoil(8192), node.start(), time.sleep(2), c.settle()
            unlisted = [key for key in keys if count(client, [key], SIZE, 0.5) != {"HIT": 1}]
            need(0 < len(unlisted) < 100, "an unreadable index block")
            if not CONTROL:
                key = next(it for it in keys if it not in unlisted)
                node.kill(), node.start(), time.sleep(2), c.settle()  # Empties its RAM.
                at = bytes(drive.bytes).find(body(key, SIZE)[:64]) + 4096
                drive.set(bad2_from=at, bad2_to=at + 512)
                need(count(client, [key], SIZE, 1) == {"UNAVAILABLE": 1}, "an unreadable body")
            need(c.cli("purge", "other").returncode == 0, "the purge")
            need(tally(map(client.remove, unlisted)) == {"REMOVED": len(unlisted)}, "the removes")
            time.sleep(25)
            return "purge_unfinished" in c.problems(), f"25 s after the block's objects went: {c.problems()}"


main(scene)
