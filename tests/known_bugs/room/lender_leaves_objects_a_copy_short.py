"""K57. On full disks a lender evicts its own copy of objects that asked for two, so one node's fault then hides some of them.

--control: the worker lends no disk.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--election-timeout", "3s", "--lease", "60s") as cluster:
        nodes = [cluster.node("16MiB") for _ in range(3)]
        cluster.settle()
        lent = {} if CONTROL else {"disk": f"{cluster.dir}/lent", "disk_size": "8MiB"}
        with Client(cluster.addresses, timeout=20, **lent) as client:
            keys, block = [f"block-{n}" for n in range(1000)], os.urandom(100_000)
            for at in range(0, len(keys), 2):
                client.put_many(keys[at : at + 2], [block] * 2, copies=2)
            time.sleep(5)
            problems = [it["kind"] for it in cluster.status()["problems"]]
            nodes[0].kill()
            until(lambda: cluster.disk_of(nodes[0])["silent"], 20, "the node was not missed")
            got = tally(it.status for it in client.get_many_into(keys, [bytearray(len(block)) for _ in keys]))
        return "UNAVAILABLE" in got, f"with one node down, gets give {got}. Problems before that: {problems}"


main(scene)
