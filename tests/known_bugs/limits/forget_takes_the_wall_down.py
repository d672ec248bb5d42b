"""Forgetting a dead node lets one tenant evict another that is far within its share, and nothing warns of it.

The quotas are 72% and 25% of six nodes. One dies. Tenant b is idle at 55% of its quota, with two copies, and tenant a goes on saving.
--control: the disk is left dormant.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(3, 6, size="24MiB", master_args=["--election-timeout=3s"]) as c:
        capacity, draw = sum(d["capacity"] for d in c.status()["namespaces"]), random.Random(1)
        for tenant, part in ("a", 0.72), ("b", 0.25):
            assert c.cli("quota", tenant, str(int(capacity * part))).returncode == 0
        with kvkeep.Client(c.addrs, "a") as a, kvkeep.Client(c.addrs, "b") as b:
            keys = [f"b{i}" for i in range(int(capacity * 0.25 * 0.55 / 2 / 32768))]
            fill(b, keys, 32000, copies=2)

            def save():
                for _ in range(400):
                    a.put_many(
                        [os.urandom(8) for _ in range(10)], [os.urandom(draw.choice([8000, 60000, 200000]))] * 10
                    )

            save()
            (disk,) = c.disks(c.nodes[0])
            c.nodes[0].kill()
            c.wait(lambda s: any(d["state"] == "dormant" for d in s["namespaces"]))
            assert control or c.cli("forget", disk["id"]).returncode == 0
            save()
            got = audit(b, keys, 32000)
            return "MISS" in got, f"the idle tenant: {got}. Problems: {[p['kind'] for p in c.status()['problems']]}"


main(run)
