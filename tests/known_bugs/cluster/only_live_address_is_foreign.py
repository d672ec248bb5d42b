"""A client is given two addresses. One is down, and the other leads to another cluster. It gets that cluster's bytes.

--control: its own master is up.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=1) as ours, Cluster(masters=1, nodes=1) as theirs:
        for cluster, value in (ours, b"ours"), (theirs, b"theirs"):
            with kvkeep.Client(cluster.addrs, timeout=20) as client:
                assert client.put("key", value) is kvkeep.Status.SAVED
        if not control:
            for it in ours.masters:
                it.kill()
        with kvkeep.Client(ours.addrs[:1] + theirs.addrs) as client:
            got = client.get("key")
        return got not in (b"ours", None), f"a key that was saved as b'ours' gives {got}"


main(run)
