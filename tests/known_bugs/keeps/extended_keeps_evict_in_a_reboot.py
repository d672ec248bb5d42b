"""One node reboots, and the only calls meanwhile extend keeps. --control: no keep is extended."""

import hashlib

from rig import *

from kvkeep import Client, Status

SIZE = 100_000


def body(key):
    return hashlib.shake_128(key.encode()).digest(SIZE)


def scene():
    with Cluster() as cluster:
        nodes = [cluster.node("32MiB") for _ in range(4)]
        cluster.settle()
        room = sum(it["capacity"] for it in cluster.status()["namespaces"])
        keys = [f"k{at}" for at in range(int(0.93 * room / (2 * 102_400)))]
        with Client(cluster.addresses, timeout=20) as client:
            for at, key in enumerate(keys):
                keep = None if at % 5 else 600
                need(client.put(key, body(key), copies=2, keep=keep) is Status.SAVED, "a put was not saved")
            need(all(client.exists(keys)) and not cluster.status()["totals"]["evicted"], "the puts evicted")
            nodes[0].kill(), time.sleep(14)
            CONTROL or print(tally([client.put(key, body(key), copies=2, keep=900) for key in keys[::5]]))
            time.sleep(1), nodes[0].start()
            cluster.settle(), time.sleep(2)
            buffers = [bytearray(SIZE) for _ in keys]
            statuses = [it.status for it in client.get_many_into(keys, buffers)]
            need(set(statuses) <= {Status.HIT, Status.MISS}, f"the reads gave {tally(statuses)}")
            lost = [at for at, it in enumerate(statuses) if it is Status.MISS]
            status = cluster.status()
            used = sum(it["used"] for it in status["namespaces"]) / room
            kept = sum(at % 5 == 0 for at in lost)
            return (
                bool(lost),
                f"{len(lost)} of {len(keys)} miss ({kept} kept), {status['totals']['evicted']} copies evicted, disks {used:.0%} full",
            )


main(scene)
