"""Puts that follow a purge at once evict live objects, though nine tenths of the disks hold only purged ones.

--control: the puts come when the purge has ended.
"""

from rig import *

import kvkeep


def run(control):
    with (
        Cluster(size="256MiB") as c,
        kvkeep.Client(c.addrs, timeout=60) as client,
        kvkeep.Client(c.addrs, timeout=60, tenant="purged") as purged,
    ):
        kept, small, large = [f"kept {i}" for i in range(3000)], body("small", 8000), body("large", 1_000_000)
        fill(client, kept, 8000)
        room = sum(disk["capacity"] for disk in c.status()["namespaces"])
        for at in range(0, int(room * 0.94 / 8192) - 4000, 1000):
            purged.put_many([f"{at + i}" for i in range(1000)], [small] * 1000)
        before = audit(client, kept, 8000)["HIT"]
        purge = c.spawn("purge", "purged")
        while purged.exists(["0"])[0]:
            pass
        if control:
            purge.wait()
        puts = client.put_many([f"new {i}" for i in range(160)], [large] * 160)
        purge.wait()
        lost, full = before - audit(client, kept, 8000).get("HIT", 0), c.status()["used"] / room
        saved = puts.count(kvkeep.Status.SAVED)
        return lost > 0, f"{saved} puts evicted {lost} of {before} live objects, and the disks are {full:.0%} full"


tempfile.tempdir = "/dev/shm"
main(run)
