"""B1943. After a node is forgotten, a tenant that lends a disk has no share of the nodes: it can keep nothing there, and a flood takes its objects.

--control: the node is away, and not forgotten.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--lease", "2s", "--election-timeout", "2s") as cluster:
        nodes = [cluster.node("32MiB") for _ in range(4)]
        cluster.settle()
        whole, block = sum(it["capacity"] for it in cluster.status()["namespaces"]), os.urandom(100_000)
        for name, part in ("a", 0.15), ("b", 0.84):
            need(cluster.cli("quota", name, int(whole * part)).returncode == 0, "no quota")
        client = lambda name, **more: Client(cluster.addresses, tenant=name, timeout=10, **more)
        with client("a") as a, client("b") as b:
            with client("a", disk=f"{cluster.dir}/lent", disk_size="22MiB") as lender:
                need(lender.put("first", block) == Status.SAVED, "not lent")
                disk = cluster.disk_of(nodes[3])["id"]
                nodes[3].kill(), time.sleep(4)
                CONTROL or until(lambda: cluster.cli("forget", disk).returncode == 0, 40, "not forgotten")
                time.sleep(1)
                for n in range(50):
                    a.put(f"a-{n}", block)
                keeps = tally(a.put(f"kept-{n}", block, keep=600) for n in range(10))
                lenders = tally(lender.put(f"lenders-{n}", block, keep=600) for n in range(10))
                for n in range(2000):
                    b.put(f"b-{n}", block)
                hits, tenant = sum(a.get(f"a-{n}") == block for n in range(50)), cluster.tenant("a")
            left = sum(a.load_prefix([f"lenders-{n}"], [bytearray(len(block))], timeout=1) for n in range(10))
    saw = f"{hits} of a's 50 objects outlast b's flood. Its keeps gave {keeps}, and its lender's {lenders}, of which {left} outlast the lender"
    return "DECLINED" in keeps or left < 10, f"{saw}. {tenant['kept']} of {tenant['keep_limit']} bytes are kept"


main(scene)
