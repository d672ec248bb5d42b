"""Every tenant has a quota, and their sum fits the disks. One that lends a disk still takes all of the nodes' room for keeps. No fault.

--control: it lends nothing, and its quota is 64 MiB, so the quotas are the same part of the disks.
"""

from rig import *

import kvkeep
from kvkeep import Client


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        [cluster.node("32MiB") for _ in range(3)], cluster.settle()
        cluster.cli("quota", "other", "16MiB"), cluster.cli("quota", "busy", "64MiB" if CONTROL else "200MiB")
        disk, block = {} if CONTROL else dict(disk=f"{cluster.dir}/lent", disk_size="160MiB"), os.urandom(65_000)
        with (
            Client(cluster.addresses, tenant="busy", timeout=20, **disk) as busy,
            Client(cluster.addresses, tenant="other", timeout=20) as other,
        ):
            [busy.put_many([f"{n}-{k}" for k in range(2)], [block] * 2, keep=600) for n in range(160)]
            [busy.put(f"last-{n}", block, keep=600) for n in range(80)]
            got = tally(other.put(f"{n}", block, keep=600) for n in range(20))
            return (
                "SAVED" not in got,
                f"`other`, with a KEEP-LIMIT of 4 MiB, got {got} for 1.3 MB: {kvkeep.last_cause()}",
            )


main(scene)
