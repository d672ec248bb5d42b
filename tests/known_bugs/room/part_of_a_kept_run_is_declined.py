"""At the keep limit, a prompt that shares only a part of a kept run can't be cached while that run's node is away.

--larger: the whole run is saved again, in larger blocks. --control: it is saved again as it was.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s", "--lease", "60s") as cluster:
        node = cluster.node("32MiB")
        cluster.settle()
        need(cluster.cli("quota", "default", "8MiB").returncode == 0, "no quota")
        keys, block = [f"system-{n}" for n in range(16)], os.urandom(20_000)
        with Client(cluster.addresses, timeout=20) as client:
            need(set(client.save_prefix(keys, [block] * 16, keep=3600)) == {Status.SAVED}, "not kept")
            need(Status.DECLINED in [client.put(f"kept-{n}", block, keep=3600) for n in range(110)], "no limit")
            [cluster.node("32MiB") for _ in range(3)], cluster.settle(), time.sleep(3)
            node.kill()
            until(lambda: cluster.disk_of(node)["silent"], 20, "the node was not missed")
            blocks = [block] * 16 if CONTROL else [os.urandom(30_000)] * 16 if "--larger" in sys.argv else [block] * 8
            statuses = client.save_prefix(keys[: len(blocks)], blocks)
            need(Status.UNAVAILABLE not in statuses, "the save was unavailable")
            return Status.DECLINED in statuses, f"the save gave {tally(statuses)}"


main(scene)
