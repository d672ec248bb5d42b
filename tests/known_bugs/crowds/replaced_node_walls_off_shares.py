"""B1966. Quotas that exceed the disks, set after a node was replaced (add, drain, forget). An idle tenant's old objects are never evicted for a busy one.

--control: the old node is forgotten before the new one joins.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--lease", "3s", "--election-timeout", "2s") as cluster:
        old = cluster.node("64MiB")
        [cluster.node("1MiB", "--witness") for _ in range(3)]
        CONTROL or cluster.node("64MiB")
        cluster.settle()
        disk = cluster.disk_of(old)
        old.kill(), time.sleep(4)
        until(lambda: cluster.cli("forget", disk["id"]).returncode == 0, 40, "not forgotten")
        CONTROL and cluster.node("64MiB")
        cluster.settle()
        for name in "ab":
            need(cluster.cli("quota", name, int(disk["capacity"] * 0.9)).returncode == 0, "no quota")
        block = os.urandom(100_000)
        with (
            Client(cluster.addresses, tenant="a", timeout=10) as a,
            Client(cluster.addresses, tenant="b", timeout=10) as b,
        ):
            for n in range(500):
                a.put(f"a-{n}", block)
            time.sleep(2)
            for _ in range(6):
                hits = sum(b.get(f"b-{n}") is not None or b.put(f"b-{n}", block) is None for n in range(450))
            used = {it["name"]: it["used"] >> 20 for it in cluster.status()["tenants"]}
    return hits < 400, f"{hits} of b's 450 objects stay. MiB held: {used}"


main(scene)
