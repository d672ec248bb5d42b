"""A worker pins 40% of the record limit, in about 1% of the disk that it lends. Another tenant then puts lone keys on the nodes.

Unpinned objects are always there to evict, so every pinned one should stay. --control puts the pins on the nodes.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(masters=1, nodes=3, size="128MiB", master_args=["--max-records", "1000"]) as c:
        lend = {} if control else dict(disk=f"{c.dir}/lent", disk_size="128MiB")
        with kvkeep.Client(c.addrs, tenant="a", **lend) as a, kvkeep.Client(c.addrs, tenant="b") as b:
            pinned = [f"pin/{i}" for i in range(400)]
            fill(a, pinned, 4000, pin=True)
            for i in range(4000):
                assert b.put(f"flood/{i}", body("x", 4000)) is kvkeep.Status.SAVED
                if i % 100 == 0 and sum(a.exists(pinned)) < 200:
                    break
            left, others = sum(a.exists(pinned)), sum(b.exists([f"flood/{j}" for j in range(i + 1)]))
            return (
                left < 400,
                f"after {i + 1} puts, {left} of 400 pinned objects are left, beside {others} unpinned ones",
            )


main(run)
