"""A new cluster's name is in two masters' lists, and missing from the third's. Up to 15 such clusters are made. Each must get the name or refuse to form: one that takes
puts must survive a restart of its masters. The control names it on all three."""

from rig import *

import kvkeep


def scenario():
    for attempt in range(1, 16):
        with Cluster(start=False) as c:
            bare = ",".join(c.addrs)
            for server in c.nodes + c.masters[2:] * (not CONTROL):
                server.flags["masters"] = bare
            c.name = ""
            [it.start() for it in c.all]
            c.must("init")
            if not c.settle(5):
                continue
            with kvkeep.Client(bare, timeout=2) as worker:
                need(worker.put("key", b"value").name == "SAVED", "put")
                warned = c.problems()
                [it.stop() for it in c.masters]
                [it.start() for it in c.masters]
                if not until(lambda: worker.get("key", timeout=0.5) == b"value", 12):
                    dead = [it for it in c.masters if not it.runs()]
                    return [
                        f"cluster {attempt} formed with problems {warned} and took a put, and {len(dead)} masters then refuse their own folders: {dead and dead[0].said(1).strip().split(': ', 2)[-1]}"
                    ]
    return []


main(scenario)
