"""B1968. A copied disk file runs beside its original. Tenant a's duplicates count toward no quota, and are never dropped, so objects within their quotas are evicted.

--control: the second disk is a new one, and no copy.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--lease", "3s", "--election-timeout", "2s") as cluster:
        old = cluster.node("64MiB")
        [cluster.node("1MiB", "--witness") for _ in range(2)]
        cluster.settle()
        for name in "ab":
            need(cluster.cli("quota", name, "54MiB").returncode == 0, "no quota")
        block, keys = os.urandom(100_000), [f"k{n}" for n in range(500)]
        with (
            Client(cluster.addresses, tenant="a", timeout=10) as a,
            Client(cluster.addresses, tenant="b", timeout=10) as b,
        ):
            need(tally(a.put(it, block) for it in keys) == {"SAVED": 500}, "not saved")
            old.kill()
            CONTROL or shutil.copy(old.disk, f"{cluster.dir}/n3.disk")
            old.start(), time.sleep(1), cluster.settle()
            need(a.put("later", block).name == "SAVED", "not saved")
            old.kill(), time.sleep(4)
            cluster.node("64MiB"), cluster.settle(), time.sleep(2)
            old.start(), time.sleep(1), cluster.settle(), time.sleep(15)
            saved = tally(b.put(it, block) for it in keys)
            time.sleep(2)
            held = sum(a.exists(keys)), sum(b.exists(keys))
            used = {it["name"]: it["used"] >> 20 for it in cluster.status()["tenants"]}
    return min(held) < 500, f"of 500 objects each, a and b hold {held}. MiB of quotas of 54: {used}. b's puts: {saved}"


main(scene)
