"""A node is frozen for 1.5 s as a round of moves begins. For 10 s after, with the node healthy again, large puts evict from its
half-empty disk. In the control it is not frozen."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, size="32MiB") as c, Client(c.addrs) as client:
        (node,), kept = c.nodes, fragment(client, "k", 3600)
        CONTROL or node.freeze()
        client.put("first", body(0, 4 * MIB), timeout=0.2), time.sleep(1.5), node.thaw(), c.settle(), time.sleep(2)
        got = client.put("second", body(1, 6 * MIB)).name
        left = read(client, kept, 8000)
        return (
            "MISS" in left,
            f"the put is {got}, evicted {c.status()['totals']['evicted']}, and the small objects give {left}",
        )


run(main)
