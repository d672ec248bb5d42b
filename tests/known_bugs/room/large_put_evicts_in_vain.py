"""A large put among scattered keeps evicts its room, and is not saved if the node then fails to move the keeps aside.

The node freezes just before the put. --control: it does not.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s", "--lease", "60s") as cluster:
        node = cluster.node("32MiB")
        cluster.settle()
        with Client(cluster.addresses, timeout=20) as client:
            for n in range(700):
                client.put(f"plain-{n}", os.urandom(50_000))
                need(client.put(f"kept-{n}", os.urandom(3000), keep=3600) == Status.SAVED, "not kept")
        with Client(cluster.addresses, timeout=5) as client:
            client.get("kept-0"), time.sleep(1)
            large, before = os.urandom(6 << 20), cluster.status()["objects"]
            CONTROL or node.signal(signal.SIGSTOP)
            status = client.put("large", large)
            node.signal(signal.SIGCONT), cluster.settle()
            evicted = before - cluster.status()["objects"]
        return status != Status.SAVED and evicted > 0, f"the put was {status.name}, and evicted {evicted} objects"


main(scene)
