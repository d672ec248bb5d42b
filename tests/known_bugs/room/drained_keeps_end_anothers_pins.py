"""Keeps that are drained off a lent disk fill the nodes, and another tenant's pins are ended for them.

--control: no drain.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        cluster.node("16MiB"), cluster.settle()
        with Client(cluster.addresses, tenant="other", timeout=20) as other:
            [other.put(f"pinned-{n}", os.urandom(65_000), pin=True) for n in range(70)]
        before = cluster.tenant("other")["pinned"]
        with Client(cluster.addresses, timeout=20, disk=f"{cluster.dir}/lent", disk_size="64MiB") as lender:
            statuses = {lender.put(f"kept-{n}", os.urandom(65_000), keep=3600) for n in range(250)}
            need(statuses == {Status.SAVED}, "not kept")
            lent = next(it["id"] for it in cluster.status()["namespaces"] if it["owner"])
            need(CONTROL or cluster.cli("drain", lent, "--no-wait").returncode == 0, "no drain")
            time.sleep(10)
            after = cluster.tenant("other")["pinned"]
        return after < before, f"the other tenant's pinned bytes went from {before} to {after}"


main(scene)
