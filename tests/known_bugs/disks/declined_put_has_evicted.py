"""Two full nodes hold small objects, and pins lie scattered over one. A large put with two copies is declined, and has evicted its size
on the other.

--control: the pins are scattered over both.
"""

from rig import *

from kvkeep import Client, Status

SMALL, LARGE = 8000, 10 * MB


def scene():
    with Cluster() as cluster, Client(cluster.addresses, timeout=30) as client:
        nodes = 2 if CONTROL else 1
        [cluster.node(size="48MiB") for _ in range(nodes)]
        cluster.settle()
        for n in range(540 * nodes):
            save(client, f"early-{n}", 10, SMALL)
            need(client.put(f"pin-{n}", body("pin", SMALL), pin=True) is Status.SAVED, "a put failed")
        if not CONTROL:
            cluster.node(size="48MiB")
            cluster.settle()
        save(client, "late", 9000, SMALL)
        time.sleep(1)
        before = cluster.status()["totals"]["evicted"]
        status = client.put("large", body("large", LARGE), copies=2)
        need(status is Status.DECLINED, f"the large put gave {status}")
        time.sleep(1)
        evicted = cluster.status()["totals"]["evicted"] - before
        return evicted > 0, f"the declined put evicted {evicted} objects"


main(scene)
