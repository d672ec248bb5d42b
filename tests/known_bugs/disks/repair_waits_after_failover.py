"""On full, idle disks, a change of primary stops the repair of a forgotten disk's copies. A second loss then takes objects.

--control: the primary stays.
"""

from collections import Counter

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster:
        nodes = [cluster.node("--bandwidth", "4MB", size="16MiB") for _ in range(3)]
        cluster.settle()
        with Client(cluster.addresses, timeout=30) as client:
            statuses = tally(client.put(f"key-{n}", body("any", 200_000), copies=2) for n in range(130))
        need(cluster.status()["totals"]["evicted"], f"not full: {statuses}")
        lost = cluster.disks_of(nodes[0])[0]["id"]
        nodes[0].kill()
        need(cluster.wait(lambda s: any(it["state"] == "dormant" for it in s["namespaces"])), "the disk is not dormant")
        need(cluster.cli("forget", lost).returncode == 0, "forget failed")
        need(CONTROL or cluster.cli("handover").returncode == 0, "the handover failed")
        single = lambda: list(Counter(it["object"] for it in cluster.dump()).values()).count(1)
        time.sleep(3), cluster.wait(lambda _: not single(), 40)
        return single() > 0, f"{single()} objects are left with one copy of two; problems {cluster.problems()}"


main(scene)
