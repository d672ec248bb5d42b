"""B1989. The primary is full, so a worker has a place only at a standby. It goes on loading, and never hears of a purge.

--control: the masters have room.
"""

import glob

from rig import *

from kvkeep import Client


def scene():
    secret = b"SECRET" + os.urandom(100_000)
    with Cluster("--max-connections", "50" if CONTROL else "4", "--election-timeout", "2s") as cluster:
        cluster.node("32MiB")
        cluster.settle()
        worker = lambda: Client(
            cluster.addresses, tenant="acme", timeout=2, local_cache=f"{cluster.dir}/local", local_cache_size="8MiB"
        )
        holds = lambda: any(secret[:64] in open(it, "rb").read() for it in glob.glob(f"{cluster.dir}/local/*"))
        with worker() as first:
            need(first.put("k", secret).name == "SAVED", "no put")
        need(holds(), "nothing was cached")
        crowd = [Client(cluster.addresses, tenant="other") for _ in range(3)]
        need(all(it.put(os.urandom(8), b"v").name == "SAVED" for it in crowd), "no crowd")
        # One standby gets room. A restart alone does that too, if the worker is the first to dial.
        primary = cluster.primary()
        standby = next(it for it in cluster.masters if it is not primary)
        standby.kill()
        standby.argv[standby.argv.index("--max-connections") + 1] = "50"
        standby.start()
        cluster.settle()
        with worker() as second:
            until(lambda: second.get("k") == secret, 15, "no load")
            need(cluster.cli("purge", "acme").returncode == 0, "no purge")
            time.sleep(15)
            answer, stays = second.get_into("k", bytearray(len(secret))).status.name, holds()
        [it.close() for it in crowd]
    return stays, f"15 s after the purge, the running client's get was {answer}. The folder holds the bytes: {stays}"


main(scene)
