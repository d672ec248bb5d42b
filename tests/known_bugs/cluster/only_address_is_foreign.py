"""A client is given one address, and it has come to lead to another cluster. It gets that cluster's bytes.

--control: it is also given one of its own masters, which is down.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=1) as ours, Cluster(masters=1, nodes=1) as theirs:
        for cluster, value in (ours, b"ours"), (theirs, b"theirs"):
            with kvkeep.Client(cluster.addrs, timeout=20) as client:
                assert client.put("key", value) is kvkeep.Status.SAVED
        for it in ours.masters:
            it.kill()
        with kvkeep.Client(theirs.addrs + ours.addrs[:control]) as client:
            got = client.get("key")
        return got not in (b"ours", None), f"a key that was saved as b'ours' gives {got}"


main(run)
