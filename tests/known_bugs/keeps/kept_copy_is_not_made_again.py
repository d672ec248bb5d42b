"""Kept objects with two copies on full disks. One node dies, and 40 s later another. --control: the disks have room."""

import hashlib

from rig import *

from kvkeep import Client, Status

body = lambda key: hashlib.shake_128(key.encode()).digest(100_000)


def scene():
    with Cluster() as cluster:
        nodes = [cluster.node("32MiB") for _ in range(4)]
        cluster.settle()
        keys = [f"k{n}" for n in range(100)]
        with Client(cluster.addresses, timeout=20) as c:
            for k in keys:
                need(c.put(k, body(k), copies=2, keep=3600) is Status.SAVED, "not saved")
            for n in range(0 if CONTROL else 1500):
                c.put(f"f{n}", body("f"))
            nodes[0].kill()
            time.sleep(14)
            if "forget" in sys.argv:
                print(cluster.cli("forget", cluster.disk_of(nodes[0])["id"]))
            if "puts" in sys.argv:
                for n in range(100):
                    c.put(f"g{n}", body("f"))
                    time.sleep(0.05)
            if "extend" in sys.argv:
                print(tally([c.put(k, body(k), copies=2, keep=3700) for k in keys]))
            time.sleep(20)
            problems = [it["kind"] for it in cluster.status()["problems"]]
            nodes[1].kill()
            time.sleep(3)
            buffers = [bytearray(100_000) for _ in keys]
            got = [it.status for it in c.get_many_into(keys, buffers)]
            assert all(b == body(k) for k, b, s in zip(keys, buffers, got) if s is Status.HIT)
            return tally(got) != {"HIT": 100}, f"{tally(got)}, problems before the second loss {problems}"


main(scene)
