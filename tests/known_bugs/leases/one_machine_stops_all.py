"""B1786: the loss of one machine or rack stops every get and put on the disks that are left.

Three masters. Default: lenders, and the one witness that docs/recovery.md asks for, beside a master. `--rack`: three nodes,
of which two share a rack with a master. `--two`, `--three`: that many nodes, of which one dies with a master (these hold).
`--control` spares the master.
"""

import os
import sys
import time

os.environ["KVKEEP_LOG"] = "off"
from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=0) as c:
        options = {}
        if "--rack" in sys.argv:
            lost = [c.add_node("16MiB", "--rack", r) for r in "aab"][:2]
        elif "--two" in sys.argv or "--three" in sys.argv:
            lost = [c.add_node("16MiB") for _ in range(2 + ("--three" in sys.argv))][:1]
        else:
            lost = [c.add_node("1MiB", "--witness")]
            options = dict(disk=f"{c.dir}/lent", disk_size=32 << 20, listen=free_address())
        [n.await_ready() for n in c.nodes]
        time.sleep(3)
        with kvkeep.Client(c.addrs, **options) as k:
            time.sleep(1)
            keys = names("k", 30)
            for key in keys:
                fill(k, [key], 5000)
            for p in lost + ([] if control else c.roles()[:1]):
                p.kill()
            time.sleep(14)
            gets = tally([r.status.name for r in k.get_many_into(keys, [bytearray(5000) for _ in keys], timeout=3)])
            puts = tally([s.name for s in k.put_many(names("n"), [b"x"] * 10, timeout=3)])
            return "HIT" not in gets or "SAVED" not in puts, f"gets {gets}, puts {puts}, {c.problems()}"


main(run)
