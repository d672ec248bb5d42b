"""The free room is in small holes, and the links carry 5 MB a second. A node with large two-copy objects dies, and a put of 3 MB
times out while they are repaired.

--control removes those objects first.
"""

import signal
import time

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--lease", "2s") as cluster:
        for _ in range(3):
            cluster.node(size="128MiB")
        cluster.settle()
        with Client(cluster.addresses) as client:
            large = [f"large-{n}" for n in range(80)]
            need(
                all(client.put(it, body(it, MB), copies=2, timeout=30) is Status.SAVED for it in large), "a put failed"
            )
            room = sum(it["capacity"] * 0.948 - it["used"] for it in cluster.status()["namespaces"])
            small = save(client, "small", int(room) // 8192, 8000)
            client.remove_many(small[1::2] + large * CONTROL, timeout=30)
            for node in cluster.nodes:
                node.kill(signal.SIGTERM)
                node.start("--bandwidth", "5MB")
                cluster.settle()
            cluster.nodes[0].kill()
            need(cluster.wait(lambda s: any(it["state"] == "dormant" for it in s["namespaces"])), "no lease ended")
            time.sleep(1.2)
            seen = tally(client.put(f"put-{n}", body("put", 3 * MB)) for n in range(3))
        return set(seen) != {"SAVED"}, f"three puts gave {seen}"


main(scene)
