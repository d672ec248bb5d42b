"""Pins hold a fifth of four nodes, and all lie on the first, as after a cluster has grown. Then one prompt as large as the cache is saved.

--control saves as many bytes as lone keys.
"""

from rig import *

import kvkeep

BLOCK = body("b", 250_000)


def run(control):
    with (
        Cluster(masters=1, nodes=1, size="32MiB") as c,
        kvkeep.Client(c.addrs, tenant="a") as a,
        kvkeep.Client(c.addrs, tenant="b", timeout=30) as b,
    ):
        pinned = [f"pin/{i}" for i in range(90)]
        fill(a, pinned, 250_000, pin=True)
        for _ in range(3):
            c.add_node("32MiB")
        c.settle()
        for prompt in range(3):
            (b.put_many if control else b.save_prefix)([f"{prompt}/{i}" for i in range(500)], [BLOCK] * 500)
        fill(b, [f"flood/{i}" for i in range(1000)], 250_000)
        left = sum(a.exists(pinned))
        return left < 90, f"{left} of 90 pinned objects are left"


main(run)
