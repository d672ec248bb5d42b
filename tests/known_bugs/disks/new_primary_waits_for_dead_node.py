"""On a full cache of objects with two copies, a node dies, and then the primary changes. Puts fail until the node's lease ends.

--control: the primary stays.
"""

import itertools

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster:
        nodes = [cluster.node(size="64MiB") for _ in range(4)]
        cluster.settle()
        with Client(cluster.addresses) as client:
            data, numbers = body("any", 250_000), itertools.count()
            puts = lambda count, timeout: tally(
                client.put(f"key-{next(numbers)}", data, copies=2, timeout=timeout) for _ in range(count)
            )
            puts(750, 30)
            need(cluster.status()["totals"]["evicted"] > 100, "not full")
            nodes[0].kill()
            before = puts(200, 30)
            need(CONTROL or cluster.cli("handover").returncode == 0, "the handover failed")
            after = puts(100, 4)
        return "UNAVAILABLE" in after, f"after the kill {before}, and then {after}"


main(scene)
