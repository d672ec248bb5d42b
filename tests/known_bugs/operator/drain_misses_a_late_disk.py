"""B2121: `drain ADDRESS` leaves out a node's disk that has not mounted since the node's address changed, and exits 0.

A node with two disks restarts at a new address, as a pod does. Its second file is still locked for a few seconds, so
it joins late. The drain empties the first and says "stop its node". The second then opens, not draining, with its objects.
The operator stops the node and forgets its disks, as docs/operations.md says, and kept objects are lost.

The control keeps the node's address. The drain then waits for the second disk.
"""

import fcntl
import time

from rig import Cluster, audit, fill, free_address, main, names


def run(control):
    with Cluster(nodes=4, size="16MiB", disks=2) as c:
        client, node, keys = c.client(), c.nodes[0], names("key", 200)
        fill(client, keys, 5000, keep=3600)
        node.stop()
        if not control:
            node.args[node.args.index("--listen") + 1] = node.address = free_address()
        with open(f"{node.data}/1.disk", "r+b") as late:
            fcntl.flock(late, fcntl.LOCK_EX)
            node.start()
            c.wait(lambda s: any(d["state"] == "open" and not d["silent"] for d in c.disks(node, s)))
            drain = c.spawn("drain", node.address)
            time.sleep(1)
        said = drain.communicate()[0]
        print(f"$ kvkeep drain {node.address} -> {drain.returncode}: {said.strip()}")
        assert drain.returncode == 0
        disks = c.disks(
            node, c.wait(lambda s: [d["state"] for d in c.disks(node, s) if not d["silent"]] == ["open"] * 2)
        )
        print("the node's disks:", [(d["id"][:6], d["objects"], d["draining"]) for d in disks])
        assert audit(client, keys, 5000) == {"HIT": 200}
        node.stop()
        time.sleep(1)
        for disk in disks:
            assert c.say("forget", disk["id"]).returncode == 0
        after = audit(client, keys, 5000)
        return after != {"HIT": 200}, f"after the node was retired, the kept objects gave {after}"


main(run)
