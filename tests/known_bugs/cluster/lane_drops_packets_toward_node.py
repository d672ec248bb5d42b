"""A client's connections to a node, all but its first, drop large packets only toward the node. Puts run out their deadline.

--control drops nothing. Needs root and nft.
"""

from rig import *

import kvkeep

own_network()


def lanes(node):
    """The ports from which connections lead to the node."""
    rows = [line.replace(":", " ").split() for line in open("/proc/net/tcp").readlines()[1:]]
    return {int(it[2], 16) for it in rows if int(it[4], 16) == int(node.port) and it[5] == "01"}


def run(control):
    sh("ip", "link", "set", "lo", "mtu", "9000")
    with Cluster(nodes=1, size="256MiB") as c, kvkeep.Client(c.addrs) as client:
        fill(client, ["small"], 1)
        first = lanes(c.nodes[0])
        fill(client, [f"large {i}" for i in range(6)], 16 << 20)
        further = lanes(c.nodes[0]) - first
        assert len(first) == 1 and further, "the client did not go from one lane to several"
        for port in [] if control else further:
            nft(f"add rule inet t o tcp sport {port} meta length > 1500 drop")
        statuses = [
            it.name for it in client.put_many([f"key {i}" for i in range(6)], [body("any", 16 << 20)] * 6, timeout=10)
        ]
        return "UNAVAILABLE" in statuses, f"with {1 + len(further)} lanes, six puts gave {statuses}"


main(run)
