"""B2013. While a node reboots under another tenant's flood, a tenant within its quota evicts its own objects for its saves.

Its objects all lie on the nodes that stay. --control: no node reboots.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--lease", "30s", "--election-timeout", "3s") as cluster:
        [cluster.node("16MiB") for _ in range(3)], cluster.settle()
        size, block = cluster.status()["namespaces"][0]["capacity"], os.urandom(100_000)
        client = lambda name: Client(cluster.addresses, tenant=name, timeout=10)
        with client("a") as a, client("b") as b:
            keys = [f"k{n}" for n in range(int(size * 0.8) // 102400)]
            need(tally(a.put(it, block) for it in keys[:-15]) == {"SAVED": len(keys) - 15}, "not saved")
            node = cluster.node("32MiB")
            cluster.settle()
            for name, disks in ("a", 1), ("b", 3.9):
                need(cluster.cli("quota", name, int(size * disks)).returncode == 0, "no quota")
            for n in range(1000):
                b.put(f"before-{n}", block)
            CONTROL or node.kill()
            time.sleep(2)
            for key in keys[-15:]:
                need(a.put(key, block).name == "SAVED", "not saved")
                for n in range(10):
                    b.put(f"{key}-{n}", block)
            CONTROL or node.start()
            time.sleep(1), cluster.settle()
            held = sum(a.exists(keys))
    return held < len(keys), f"a holds {held} of {len(keys)} objects, which take 80% of its quota"


main(scene)
