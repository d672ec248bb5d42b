"""A client's connections to a node, all but its first, drop large packets, only toward the node. Puts run out their deadline.

--control drops nothing. Needs root and nft.
"""

from rig import *

import kvkeep

own_network()


def run(control):
    sh("ip", "link", "set", "lo", "mtu", "9000")
    with Cluster(nodes=1, size="256MiB") as c, kvkeep.Client(c.addrs) as client:
        data, port = body("any", 16 << 20), int(c.nodes[0].port)
        fill(client, [f"first {i}" for i in range(3)], len(data))
        # The sockets that lead to the node, in the order in which they were made.
        rows = [line.split() for line in open("/proc/net/tcp").readlines()[1:]]
        lanes = sorted(
            (int(it[9]), int(it[1].split(":")[1], 16))
            for it in rows
            if int(it[2].split(":")[1], 16) == port and it[3] == "01"
        )
        assert len(lanes) > 1, "the client has one lane"
        for _, source in [] if control else lanes[1:]:
            nft(f"add rule inet t o tcp sport {source} meta length > 1500 drop")
        statuses = [client.put(f"key {i}", data, timeout=5).name for i in range(6)]
        return "UNAVAILABLE" in statuses, f"with {len(lanes)} lanes, six puts gave {statuses}"


main(run)
