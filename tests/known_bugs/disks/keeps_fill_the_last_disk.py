"""Four of five nodes die. Until their leases end, keeps are granted as if they served, and fill the fifth. Another tenant's puts then fail.

--control: the saves ask for no lifetime.
"""

import os

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster, Client(cluster.addresses, timeout=10) as client:
        nodes = [cluster.node(size="16MiB") for _ in range(5)]
        cluster.settle()
        for node in nodes[1:]:
            node.kill()
        for n in range(16):
            client.put(f"kept-{n}", os.urandom(1 << 20), keep=None if CONTROL else 600)
        with Client(cluster.addresses, tenant="other", timeout=10) as other:
            need(other.put("small", b"x").name == "SAVED", "no put is taken at all")
            status = other.put("large", os.urandom(1 << 20))
        return status.name != "SAVED", f"a put of a 16th of the disk was {status.name}"


main(scene)
