"""Spares whose node has restarted never go for lack of reads. --control: no restart."""

import threading

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "2s") as cluster:
        cluster.node("32MiB", "--bandwidth", "10MB")
        cluster.settle()
        with Client(cluster.addresses, timeout=20) as hot:
            keys, block, over = [f"hot-{n}" for n in range(20)], os.urandom(200_000), threading.Event()
            need({hot.put(it, block) for it in keys} == {Status.SAVED}, "not saved")
            others = [cluster.node("32MiB", "--bandwidth", "10MB") for _ in range(3)]
            cluster.settle()

            def read():
                while not over.is_set():
                    hot.get(random.choice(keys))

            threads = [threading.Thread(target=read, daemon=True) for _ in range(8)]
            [it.start() for it in threads]
            extra = lambda: sum(it["objects"] for it in cluster.status()["namespaces"]) - 20
            until(lambda: extra() > 15, 25, "too few spares")
            over.set(), [it.join() for it in threads], time.sleep(1)
            before = extra()
            them = [] if CONTROL else others
            [it.kill() for it in them], [it.start() for it in them], time.sleep(1), cluster.settle()
            time.sleep(30)
            return extra() > 0, f"{before} spares, and {extra()} after 30 s with no read"


main(scene)
