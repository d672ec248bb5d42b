"""A worker starts on an older copy of its lent disk. Its gets of objects on that disk fail at once, and don't wait for the mount.

--control: it starts on the current file.
"""

import os

from rig import *

import kvkeep

SIZE = 3000


def scene():
    with Cluster() as cluster:
        cluster.node("--witness", size=None)
        disk = f"{cluster.dir}/lent.disk"
        lend = lambda: kvkeep.Client(cluster.addresses, disk=disk, disk_size="256MiB")
        with lend() as worker:
            keys = store(worker, "early", 40_000, SIZE)[:100]
        shutil.copy(disk, f"{disk}.backup")
        with lend() as worker:
            store(worker, "late", 1, SIZE)
        if not CONTROL:
            os.rename(f"{disk}.backup", disk)
        with lend() as worker:
            began = now()
            first, took = look(worker, keys, SIZE), now() - began
            time.sleep(10)
            later = look(worker, keys, SIZE)
        return first != {"HIT": 100}, f"with a timeout of 30 s: {first} after {took:.2f} s. Ten seconds later: {later}"


main(scene)
