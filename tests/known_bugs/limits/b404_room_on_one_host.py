"""B404: puts with two copies evict while a third of the cluster is free.

Two hosts are filled to 90% with objects of two copies, and an empty one of the same size joins. It is left idle for 10 s.
Further objects then bring the three to 80%, which would fit if some copies were moved.
`--control` has all three hosts from the start.
"""

import time

from rig import Cluster, audit, fill, main, names

import kvkeep

SIZE = 120_000


def run(control):
    with Cluster(nodes=3 if control else 2, size="32MiB") as c, kvkeep.Client(c.addrs) as client:
        each = c.status()["namespaces"][0]["capacity"] // 122_880
        first, later = names("first", each * 9 // 10), names("later", each * 3 // 10)
        for key in first:
            fill(client, [key], SIZE, copies=2)
        if not control:
            c.add_node("32MiB")
        c.settle()
        time.sleep(10)
        for key in later:
            fill(client, [key], SIZE, copies=2)
        time.sleep(1)
        full = sorted(round(100 * d["used"] / d["capacity"]) for d in c.status()["namespaces"])
        got = audit(client, first + later, SIZE)
        return "MISS" in got, f"the disks are {full}% full, and gets give {got}"


main(run)
