"""B481: a damaged clone of a node's drive passes for the original, which then loses the objects that the damage hit.

`--control` copies the file and not the drive, so it takes a new id.
"""

import time

from drives import drive, plan_node, running_on
from rig import Cluster, audit, copy, fill, main, names, own_network, patiently

import kvkeep

KEYS, SIZE = names("key", 200), 60_000


def run(control):
    with Cluster(masters=1, nodes=0) as c, kvkeep.Client(c.addrs) as client:
        node, image, clone = plan_node(c, "node"), f"{c.dir}/image", f"{c.dir}/clone"
        with running_on(image, node.data, [node]):
            c.settle()
            fill(client, KEYS, SIZE)
            time.sleep(3)
        if control:
            with drive(image, node.data), drive(clone, f"{node.data}.copy"):
                copy(f"{node.data}/0.disk", f"{node.data}.copy")
        else:
            copy(image, clone)
        with drive(clone, node.data), open(f"{node.data}/0.disk", "r+b") as file:
            file.seek(1 << 20)
            file.write(bytes(15 << 20))
        with running_on(clone, node.data, [node]):
            c.settle()
            meanwhile = audit(client, KEYS, SIZE)
            time.sleep(1)
        with running_on(image, node.data, [node]):
            c.settle()
            got = patiently(lambda: audit(client, KEYS, SIZE))
            return "MISS" in got, f"on the clone {meanwhile}, and on the intact original {got}"


own_network()
main(run)
