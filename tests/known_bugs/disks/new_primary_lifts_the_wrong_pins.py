"""At the record limit, one tenant pins without end and another has pins well within its share. A handover costs the second some.

--control: no handover.
"""

import itertools
import threading

from rig import *

from kvkeep import Client

PINS = 800


def flood(cluster, done):
    with Client(cluster.addresses, tenant="greedy", timeout=20) as client:
        for batch in itertools.count():
            client.put_many([f"{batch}-{n}" for n in range(32)], [b"x" * 1000] * 32, pin=True)
            if done.wait(0.01):
                return


def scene():
    with Cluster("--max-records", "3000") as cluster, Client(cluster.addresses, tenant="modest", timeout=20) as client:
        [cluster.node(size="128MiB") for _ in range(3)]
        capacity = sum(disk["capacity"] for disk in cluster.settle()["namespaces"])
        for tenant in ("modest", "greedy"):
            need(cluster.cli("quota", tenant, str(capacity // 2)).returncode == 0, "no quota was set")
        keys = [f"pin-{n}" for n in range(PINS)]
        need(tally(client.put_many(keys, [b"x" * 1000] * PINS, pin=True)) == {"SAVED": PINS}, "a put failed")
        done = threading.Event()
        threading.Thread(target=flood, args=(cluster, done), daemon=True).start()
        need(cluster.wait(lambda status: status["totals"]["evicted"] > 1000, 60), "the record limit was not reached")
        need(all(client.exists(keys)), "pins were lost before the handover")
        need(CONTROL or cluster.cli("handover").returncode == 0, "the handover failed")
        time.sleep(2)
        done.set()
        left = sum(client.exists(keys))
        return left < PINS, f"{left} of {PINS} pinned objects are left"


main(scene)
