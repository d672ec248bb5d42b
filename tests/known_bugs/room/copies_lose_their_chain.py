"""B1981. Prompts with two copies are not evicted from their tails while a node is away for longer than its lease.

--control: the node stays.
"""

from rig import *

from kvkeep import Client, Status

SIZE = 1 << 19


def scene():
    with Cluster("--election-timeout", "2s", "--lease", "3s") as cluster:
        nodes, body = [cluster.node("96MiB") for _ in range(4)], os.urandom(SIZE)
        cluster.settle()
        with Client(cluster.addresses, timeout=15) as client:
            prompts = [[f"prompt-{n}-{at}" for at in range(9)] for n in range(41)]
            for keys in prompts:
                for at in range(6):
                    need(client.save_prefix(keys[: at + 1], [body], copies=2) == [Status.SAVED], "not saved")
            if not CONTROL:
                nodes[0].kill(), time.sleep(8)
            cluster.cli("quota", "default", cluster.tenant()["used"] * 104 // 100)
            for keys in prompts:
                if client.match_prefix(keys) == 6:
                    client.save_prefix(keys, [body] * 3, copies=2), time.sleep(0.2)
            orphans, shapes = [], set()
            for _ in range(6):
                cluster.cli("quota", "default", cluster.tenant()["used"] * 85 // 100), time.sleep(1.5)
                there = ["".join(".#"[it] for it in client.exists(keys)) for keys in prompts]
                orphans.append(sum(it.lstrip("#").count("#") for it in there))
                shapes |= {it for it in there if ".#" in it}
    return sum(
        orphans
    ) > 12, f"stored blocks behind a gap, as the quota is lowered six times: {orphans}, such as {sorted(shapes)[:4]}"


main(scene)
