"""B2302. While a node is away, a writer that has less than half of its share evicts an idle tenant's objects within its quota.

--control: no node goes away.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--lease", "30s", "--election-timeout", "3s") as cluster:
        [cluster.node("16MiB") for _ in range(2)], cluster.settle()
        size, block = cluster.status()["namespaces"][0]["capacity"], os.urandom(100_000)
        client = lambda name: Client(cluster.addresses, tenant=name, timeout=10)
        with client("idle") as idle, client("writer") as writer:
            keys = [f"k{n}" for n in range(int(size * 1.7) // 102400)]
            need(tally(idle.put(it, block) for it in keys) == {"SAVED": len(keys)}, "not saved")
            node = cluster.node("32MiB")
            cluster.settle()
            for name in "idle", "writer":
                need(cluster.cli("quota", name, int(size * 1.8)).returncode == 0, "no quota")
            CONTROL or node.kill()
            time.sleep(3)
            for n in range(200):
                writer.put(f"flood-{n}", block)
            CONTROL or node.start()
            time.sleep(1), cluster.settle()
            held = sum(idle.exists(keys))
    return held < len(keys), f"the idle tenant holds {held} of {len(keys)} objects, which take 94% of its quota"


main(scene)
