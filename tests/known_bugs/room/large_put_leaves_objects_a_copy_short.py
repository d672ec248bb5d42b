"""On full disks a large put evicts single copies of objects that asked for two, so one node's fault then hides some of them.

--control: no large put.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s", "--lease", "60s") as cluster:
        nodes = [cluster.node("16MiB") for _ in range(3)]
        cluster.settle()
        with Client(cluster.addresses, timeout=20) as client:
            keys, block = [f"small-{n}" for n in range(3000)], os.urandom(12_000)
            for at in range(0, len(keys), 10):
                client.put_many(keys[at : at + 10], [block] * 10, copies=2)
            for n in range(0 if CONTROL else 3):
                need(client.put(f"large-{n}", os.urandom(3 << 20), copies=2) == Status.SAVED, "not saved")
            time.sleep(8)
            problems = [it["kind"] for it in cluster.status()["problems"]]
        nodes[0].kill()
        until(lambda: cluster.disk_of(nodes[0])["silent"], 20, "the node was not missed")
        with Client(cluster.addresses, timeout=20) as client:
            got = tally(it.status for it in client.get_many_into(keys, [bytearray(len(block)) for _ in keys]))
        return "UNAVAILABLE" in got, f"with one node down, gets give {got}. Problems before that: {problems}"


main(scene)
