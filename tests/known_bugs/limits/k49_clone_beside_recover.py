"""K49: one master is cut off with a clone of the only node's drive, and `recover` passes there.

The real node goes on confirming removes for the other two masters, and the recovered one serves those values.
`--control` copies the file and not the drive, so `recover` refuses.
"""

import time

from drives import drive, plan_node, running_on
from rig import Cluster, copy, cut, expect, main, names, own_network, patiently

KEYS = names("key")


def run(control):
    with Cluster(nodes=0) as c:
        node, twin, (*absent, lone) = plan_node(c, "node"), plan_node(c, "twin"), c.roles()
        image, clone, real = f"{c.dir}/image", f"{c.dir}/clone", c.worker(absent[0])
        recovered = c.worker(lone)
        with running_on(image, node.data, [node]):
            c.settle()
            expect(patiently(lambda: real.put(KEYS, "removed")), "SAVED", "EXISTS")
            expect(patiently(lambda: recovered.get(KEYS)), "HIT removed")
        if control:
            with drive(image, node.data), drive(clone, twin.data):
                copy(f"{node.data}/0.disk", twin.data)
        else:
            copy(image, clone)
        time.sleep(2)
        cut(([*absent, node], [lone, twin]))
        with running_on(image, node.data, [node]), running_on(clone, twin.data, [twin]):
            time.sleep(8)
            recover = c.cli("recover", "--accept-loss", "--timeout=30s", beside=lone)
            if recover.returncode:
                assert "copies" in recover.stderr, recover.stderr
                return False, "recover refused"
            expect(patiently(lambda: real.remove(KEYS)), "REMOVED", "MISS")
            got = patiently(lambda: recovered.get(KEYS))
            return "HIT removed" in got, f"the removed keys give {got}, problems {c.problems(lone)}"


own_network()
main(run)
